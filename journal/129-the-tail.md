# Dead hubs, bursts, and the last 30 ms

**Problem.** With hubs and trees, a calm world of 10,000 had a p99 just over the aim of 720 ms, and three things were far worse: a power loss among the busiest uploaders, a burst, and starved machines.
Running every scenario at 1,000 peers showed one that we had not known: **`bloat` collapsed**, with 17,013 hung calls and 2,117 misses.
All figures are simulated p99s in ms, mostly one short run each, unless they say otherwise. [The benchmarks](../docs/benchmarks.md) have the long runs.

## Dead hubs: backups

When half of the hubs died, a third of the seats had no draft, and prevoted their own pools. Noticing sooner had changed nothing ([112](112-hubs-and-drafts.md)), since the rounds in flight were lost already.
Now a seat's next two hubs send it the digest of each draft. If its own hub's is a third of a round late, the seat prevotes the backup's and votes there too. That costs a hub about 0.4 Mbit/s, by calculation.

| `peak-power-loss`, 1,000 peers, the 10 s after | p99 | Contested rounds |
|---|---|---|
| Before | 2,187 and 2,419 | 2 |
| Hubs gossip to a third of the peers | 1,649 | 4 |
| **Backups,** four seeds | 888, 956, 984, and 1,127 to 1,624 | 0 |

## Bursts: do not time out on a set that is arriving

In a burst the certificate of prevotes came on time and the parcels did not. Seats timed out, suggested, and had events stamped again, all of which added to the load.
A seat now restarts its wait whenever another drafted parcel comes, for ten rounds at most. We first restarted it on *any* parcel, which liars can supply: a round under `cheaters` went from 1,270 ms to 1,600.
The hubs of the busiest publishers were also full, so a feeder gets one copy of a large parcel and not two.

| `bloat`, shortened to 24 s | Peers | Hung calls | Misses |
|---|---|---|---|
| Before | 1,000 | 21,594 | 5,755 |
| Four children each, so that the trees change less | 1,000 | 163 | 0 |
| Patience | 1,000 | 23 | 0 |
| **Patience, and one copy of large parcels,** two seeds | 1,000 | 0 | 0 |
| The same | 3,000 | 400 | 0 |
| Capacity falls while sealing lags (`191940b9`) | 3,000 | 23 | 0 |
@BURST@
The falling capacity was dropped, because `auction` then refused 3.6% of its calls. Letting the trees use 60% or 80% of a line did not help either.

## Starved machines

A peer whose ticks are 20 ms late on average now takes the duties of the slowest line, unless half of its neighbours say the same of themselves. That makes it a leaf, and no hub of the next council.
In `hitches` it changes nothing: 808 against 799, and 758 against 756. [The benchmarks](../docs/benchmarks.md) have it on real machines.

## The calm p99 at 10,000

After a round's end, the median seat has its draft at 194 ms, the first certificate at 352, the set at 365 and the proof at 541. A call has waited up to 150 before that.
Three crossings of the world are about 260 of the 541. Most of the rest is five hops between a seat and its hub.

| `skyreach`, 10,000 peers, 8 or 14 s | p50 | p99 | |
|---|---|---|---|
| Before | 652 | 807 | |
| **Seats ask elsewhere half a round sooner** | 637 | 740 to 751 | Kept. The gain is mostly in the first seconds |
| A whole round sooner, and hubs draft 12 ms sooner | 632 | 737 | The fullest line gave 72% |
| Hubs that are far from most close early (`191940b9`) | 620 to 630 | 756 | Proofs come 50 to 65 ms sooner, but the tail is the far publishers, who gain nothing. It also sorts their bids later |
| Sums go at half and at 85% of a hub's votes (`191940b9`) | 636 | 743 | No fewer bytes at the fullest hub |
| At most 40 or 100 subscribers for a hub | 685 to 700 | 1,251 to 1,599 | See below |

At 3,000 peers, a pause of 30 ms between a hub's sums saved 28% of them and cost 11 ms, and 35 hubs in place of 48 cost 5.

The cap on subscribers showed a fault. A follower that had no place took its hubs for failing, and gossiped all its parcels. Beyond 23,000 peers that would have been the rule. A full hub is no longer blamed.

**What we would try next.** The fullest hubs give 60% of their lines, of which sums are the largest part, and their queues are probably the 35 ms between 3,000 peers and 10,000. Collecting votes and serving followers could be two roles.

## What did not help

- **`cheaters`.** Every round is contested, and takes about 1,270 ms. The tail is one busy publisher that is left out once, most often by a throttle that knows no history of it. More gossip after a contested round (`196b45ee`)
  changed nothing. Giving the hubs up only at a second loss (`f9b84aa3`) made `hubs-lie` hang 435 calls. Refusing a second try that would miss its deadline (`500fa3c1`) left as many calls hung.
- **`stale-views`.** Earlier or wider echoes, and hubs that share their certificates (`de78c4ea`), gave 894 to 949 against 870, at 2,100 peers. At 10,000 the tail is two to six contested rounds in the first seconds.
