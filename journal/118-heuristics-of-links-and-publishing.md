# Which heuristics of the links and of publishing are needed

Figures are simulated, at `94ed5ec`. This repeats the last table of [86](86-publishing.md), now that there are hubs and trees.

## The problem

`net/`, `publish/` and `members/` had some 3,000 lines of code, and many small rules that were each added for one failing run. Hubs,
trees and leaves came later, and might have made some of them useless. We expected to delete about a hundred lines.

## The trial

Each rule was switched off alone in a throwaway build, and run with `murmuration-lab sim scenarios/NAME.toml --seed K` on seeds 1 and 2. Each
cell gives both seeds. The runs are short, and two seeds cannot tell a small effect from chance, so a rule stayed if any pass condition failed without it.

| Rule | Run | With it | Without it |
|---|---|---|---|
| Stamp again when no hub admits a parcel | `dropouts`, 100 peers, 15 s | p99 1,399, 1,060 ms; 320, 0 restamped | 2,290, 1,934; 4,142, 2,084 |
| Limit the bytes in flight | `stampede`, 100 peers, 14 s | p99 2,982, 3,100 | 4,442, 4,562 |
| Allow for a rising stream | The same | 16,673, 21,606 restamped | 22,395, 27,544 |
| An overloaded publisher takes less and waits less | The same | p99 2,982, 3,100 | 3,240, 3,800 |
| Refuse large events first | `known/flooders`, 120 peers, 20 s | 81, 79% accepted; 133, 0 hung | 70, 78%; 1,128, 0 |
| Halve the allowance in a second flood | The same | p99 3,518, 2,459 | 4,298, 2,341 |
| Pool the neighbours' mean uplinks | `bloat`, 100 peers, 20 s | p99 4,402, 3,818 | 5,302, 4,568 |
| Let requests wait in the outbox | The same | 0, 0 hung; both pass | 0, 13; seed 2 fails |
| Drop overdue datagrams when congested | The same | Both pass | Seed 1 fails: p50 632 ms after the burst, for 572 before |
| Rank links by their uplinks too | `bloat`, 200 peers, 16 s | Both pass | Seed 1 fails: p99 868 ms after the burst, for 658 before |
| Penalise a link that fails most requests | `cheaters --cheat withhold_bodies`, 150 peers, 1,000 events/s, 25 s | 0, 5 rounds contested | 0, 48 |
| Stamp later while the clock lags | `clock-skew`, 200 peers, 1,000 events/s, 24 s | Both pass; 0, 4 restamped | Both fail; 3, 59 |
| Probe again after correcting the timer | The same | Both pass | Seed 1 fails: the others' p99 is 809 ms, for 653 before |
| Wait at random before stamping again after a stall | `heal-split`, 200 peers, 30 s | Publishing again after 7.7, 5.8 s | 8.1, 6.1 s |
| Pace the handshakes | `login-wave`, 100 peers, 500 events/s, 20 s | p50 542, 548 | 568, 563 |
| Slow the heartbeats on a narrow uplink | 45 peers, all on 1 Mbit/s, 100 events/s, 15 s | 9, 16% accepted | 3, 5% |
| Judge small events without the large | `bloat`, `stampede`, `known/flooders` | | The same figures. But a story in `excess.rs` was written for this rule |

**The guess was wrong: all stay.** The evidence is thinnest for ranking links by their uplinks, for probing again, and for dropping overdue
datagrams. Each failed one condition on one seed, and made no clear difference in the other runs that we tried: `mixed-lines`, `shared-uplink`
and `skyreach` for the first, `clock-skew` at two other rates for the second, and `short-queue`, `shared-uplink` and `mixed-lines` for the third.
The rules for a starved processor were not tried again, as [47](47-starvation.md) has their runs.

Some of these runs fail with every rule on. `heal-split` is slow to publish again, as its file says. `clock-skew` at 200 peers and the full rate
fails two conditions on seed 2. Shortened, `stampede` and `known/flooders` fail too. **A world in which every line has 1 Mbit/s does not carry 100
events a second:** with 45 peers it accepted 9 and 16% of the calls and missed deadlines, and with 100 peers it accepted 43 and 26%.

## What made the code smaller instead

These took out about 350 lines, and left the reports of six scenarios unchanged, byte for byte.

- The lab reads the ledger through `Peer::inspect`, and works out roles and councils for itself. It had a hook for each question.
- A link's outbox and a message that is sent by itself are one `Datagram`, which the pacer fills and splits.
- The publisher derives sequence numbers from the ledger, where it kept two copies of them.
- The guard against an eclipse is a part of choosing neighbours.
- Numbers that are used once stand where they are used, with their reasons. The timeouts keep their table, since a pair of bare numbers says little.

We did not replace the table of applicants by one more rate limit. A leaky bucket lets a burst of two through, and a sponsor must publish only one.
