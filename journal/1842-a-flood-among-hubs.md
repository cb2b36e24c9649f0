# 1842. A flood among hubs

With [1841](1841-bars-that-split-the-vote.md)'s cures, the tail under cheaters is the first seconds of their flood. **The target, a p99 of 1.5 s, was met on the one seed that ran for 60 s at 1,000 peers, and is likely to be missed on others.** All runs are simulated, with all ways of cheating at 2,000 events a second, and each figure is from one run.

**The scenario has changed.** Links now turn away a flood for the round under way, so where hubs draft the lab's flooders stamp six rounds ahead. With `flood_ahead_rounds = 0`, 200 peers had a p99 of 1,147 ms over 30 s, which flatters the defence.

[That run](6601-benchmarks-of-many-commits.md#simulated-peers) had a mild onset, with a p99 of about 2 s for the calls of its first 1.5 s. On seed 11, before the second cure below, half of the calls of the first 8 s took over 1.45 s, and five hung. That seed was not run again.

## Cures

| Fault | Cure | Gain |
|---|---|---|
| Rounds that were stamped ahead were counted again after the throttle began. It halved at once, and busy honest publishers could earn no rate for 4 s | A throttle writes off what has come, and parcels that pass in spite of it do not count | 300 peers, seed 1: 84% of the calls were accepted over 5 s before, and 99.6% over 6 s after |
| Suggestions had up to 470 parcels, which seats fetched through full lines, and each slighted some seat's | In a first throttle's 40 rounds a suggestion takes half of a round's capacity, lowest indices first, and may leave out any event | 60 of 80 peers stampede, seeds 1 and 2: the world stops for 843 and 659 ms, where it was 994 and 1,256. Up to 30% more events are stamped again |
| Two lying hubs escaped doubt by starting floods again and again ([1621](1621-honest-hubs-in-a-flood.md)) | Only one throttle in 6,000 rounds excuses anything | Not measured. A unit test has the rule |

**The price** of the last is that a second flood within ten minutes brings honest hubs into doubt again.

## What failed

- **No excuse for hubs at all,** now that drafted parcels pass the throttle. Drafts went on differing for over 3 s.
- **Hubs push others' balls to only two links.** Among 1,000 peers a hub sent as much as before. Pushes were then 6 kB of its round, answers to links 104, sums 32, parcels for feeders 19 and reports 17.
- **Seats wait for a redraft's last parcels.** It is kept, but showed no gain: the seats that voted otherwise had found the set unfair, or had given their hubs up.

## What is left

- **At 1,000 peers the onset overloads the hubs.** The median hub handles 550 datagrams and up to 40 ms of signatures in a round, and a tenth of the hubs have a queue of over 100 ms on the way in. Each step of the vote then takes 300 to 800 ms.
  Without floods and spoilt sums the same seed's first 2.5 s have a p99 of 1,452 ms. Hubs could refuse their links' requests meanwhile, which was not tried.
- **The attack begins with the first event,** so the busiest honest publishers have no usual rate, and are refused for a second or two.
- **A flood just over the capacity is found late.** The throttle needs 300 KiB of excess, which took 2.5 s among 300 peers when only a few flooders' parcels were early. Rounds took up to 3 s meanwhile.

## Newcomers

In the run of 60 s, three newcomers never joined. We did not trace those, but [80 peers with much churn](../scenarios/known/newcomer-among-cheaters.toml) show the same under `false_history` alone: one stays at "fetching the roster".
It does so at `ad24e1c8` too, with all ways but the floods. It joins if the world lists three lasting contacts, so we guessed that too many of its own contacts lie.

A trace bears that out. Peer 88 has an old ticket that names peers 43, 47 and 48. The last two have stopped before it starts, and 43 is a cheater, which names only a false checkpoint.
No honest peer that it names can be reached, so [the rule](1260-trustees-and-handovers.md#the-rule) rightly believes nothing. The members that it could ask instead are all named by the liar. Its status gives no advice in the 15 s that the run leaves it.

**Tests.** `known_issue_a_flood_slows_a_world_with_hubs_for_its_first_seconds` and `known_issue_a_newcomer_may_never_join…`, in the lab's [`deadline.rs`](../crates/lab/tests/deadline.rs).
