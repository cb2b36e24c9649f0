# What the lab had missed

**Problem.** A model that had written none of the project tried it, and reproduced seven failures that a player would see.
The lab had passed or excused every one. It said "100% accepted" of a world that had stopped for good.
All figures here are simulated. "Before" is 1cd41b3. "Now" is ad01c43, with the same protocol; some counts were
taken while it and 9fa26c3 were being written.

One mistake was behind most of them: **the lab had learnt its standards from the protocol.** A side was
healthy if it was as large as the vote needed. A split was excused if the core said that it had trusted
its disk. A retry was not made if the core could not have answered it.

## Each failure

The scenarios of the last five are in `scenarios/known`, and run by
`murmuration-lab fuzz --scenario FILE --seeds N --max-failures 999`.

| Failure | Why it was missed | What finds it now |
|---|---|---|
| 35% lose power, and the rest stop for good | Health needed 72% of the members. Nobody was healthy, so nothing was owed | `sim scenarios/region-lost.toml`: the world stops for 42 s, to the end of the load; 648 calls hang; 23% are accepted |
| Calls hang with no fault | The deadline ran from acceptance, so a call accepted after a minute was on time. No scenario had clumps on a short queue | `sim scenarios/short-queue.toml`: 8,710 calls hang, and p99 is 47 s |
| One of three restores a backup: two worlds | The fuzzer did find it, and excused it: the peer counted as a liar, and three bear none | `fuzz --seed 853` and `--seed 1001419`; `restored-backup`, 40 seeds of 40 |
| One of two loses its log: both hold for ever | Found, and excused as "too many voters lost" | `fuzz --seed 137`, and one small seed in 70; `one-of-two-wiped`, 40 of 40 |
| A keyed retry is delivered twice | The schedule dropped every retry that followed a lost disk | `retry-after-empty-disk`, 20 of 20 |
| An emptied disk votes twice | It needs a long history to replay, and random worlds live for 40 s | `empty-disk-votes-twice`, 20 of 40 |
| A quorum with intact disks holds for ever | One peer must return within a moment of another's death for good. In an ambush, everyone returns | `quorum-holds`, 33 of 600 |

A split is a split, whatever caused it. So each of the last two was run again with a two-line change to the
suspected cause in `peer/chores.rs`. They then failed on 0 of 40 seeds, and 0 of 600.

**Random seeds alone still do not find the last three**, in 8,132 small worlds and 3,000 ambushes. Their
scenarios were written by a model that knew the bug.

The stricter lab also fails three scenarios that had passed, for hung calls: `stampede` (29,769), and at
`--peers 100 --rate 200`, `flood` (2,744) and `cheaters` (9).

## The fuzzer's excuses

They now follow from the faults and from who sits, by [a stated bound](../docs/proof.md#the-exact-bound).
`fuzz --seeds 4000 --max-peers 12 --max-failures 999`, which is 2,709 worlds:

| | Before | Now |
|---|---|---|
| Recovered | 2,300 | 2,296 |
| **Broke a promise** | 0 | 1 |
| **Stuck** | 0 | 39 |
| Excused: no quorum was running | 359 | 320 |
| Excused: a peer knew no live address | Not counted | 5 |
| Excused: too many rolled-back disks | 50 | 19 |
| Excused: a whole quorum had lost or rolled back its disks | | 29 |

Of the 39, 38 have a council of two with one empty disk. Most wrong answers are still excused, because the
fuzzer likes to roll back half a world at once. An excuse lasts for the whole run, so a bug that strikes later in such
a run goes unseen.

## How long should a game retry?

A retry keeps its call's clock, so patience turns refusals at peers that are still joining into latency
for everyone. `sim scenarios/skyreach.toml --peers 300 --rate 500 --seconds 60` at 9fa26c3, by `load.backoffs`:

| Back-offs | Gives up after | Refused for good, of 30,032 | p99 | p99.9 | Slowest |
|---|---|---|---|---|---|
| 0, as before | | 42 | 858 ms | 944 | 1,167 |
| **4** | Under 2 s | 23 | 875 | 988 | 2,773 |
| 20 | About 30 s | 0 | 863 | 2,216 | 7,902 |

With 20 the slowest event measures how long a join takes, which has a figure of its own, and the
reference workload fails its limit of 4 s. We took 4: the most that leaves a call time to be delivered
within 40 rounds. A keyed call whose fate is unknown is another matter, and is retried for a minute.
Retries flatter `accepted_share`, so every scenario that limited it now holds `unrefused_share` to the same limit.

## Smaller choices

- **A scenario must say that it expects a stop.** Working that out from its faults would be less to write, and is just how
  the lost region was excused.
- **Only an event's first delivery shows that the world is alive.** Every newcomer replays old ones.
- **"Never" is 4294967295 ms in JSON**, not `null`, which `jq` holds to be less than any limit.
- **A known bug that needs luck is listed with a range of seeds.** Any change to the core gives each seed another run.

## Wrong guesses

- **That any number of rollbacks can be borne while a quorum stays up.** Take five seats. Two are rolled back, and of the three that stayed up, the one
  that remembers is cut off. The other four cannot tell it from dead, and must go on. So the quorum has to be in touch, too.
- **That every empty disk counts toward the bound.** Four friends who had left came back with new disks, and
  that excused all 20 splits of `empty-disk-votes-twice`. A peer with no seat has no vote to forget. Only the count of excuses showed it.
