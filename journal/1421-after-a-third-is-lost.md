# 1421. Why calls hung after a third of a world was lost

`two-losses` had 16 hung calls at 100 simulated peers. On 1,000 real peers, a power cut and a partition of a third left [1,512](6601-benchmarks-of-many-commits.md#real-peers).

## No rule answers every call in time

A call that waits is refused after 20 rounds. A call that is in a parcel cannot be: the council may yet seal it, or may have done so out of earshot. Nor can it be accepted, since its position depends on every round before it.
So a stamped call waits for the oldest open round, and only `unknown` is both true and timely. The driver's timeout gives that answer. What can be cured is how long one round stays contested.

## Causes

With 65 seats of 100 left, a quorum of 56 fails as soon as ten seats differ. We printed every seat's vote on every open round, ten times a second, and found these.

1. **Seats took an honest draft for censorship.** Publishers whose hubs have died gossip their parcels early. About ten hubs watch for each such parcel, and now and then none of the living reported one.
   Most seats refused the draft, a dozen locked on it, and neither side had a quorum until the rest gave way in the fourth attempt, 4 s later. A hub now adds every early parcel that nobody has reported to its draft, and echoes it. In an outage, seats also give way one attempt sooner.
2. **No hub told of a split.** That needed sums from three quarters of all hubs. It now needs three quarters of those that answer, and a hub pings all others when a sixth of its neighbours fall silent or come back.
3. **A full window caused a second stall.** The clock waits at the end of the last open round, so that round's cutoff never came. Some seats voted without its draft and others with it. The cutoff now passes all the same.
4. **Votes for a dead hub were repeated late.** [1206](1206-calls-after-a-choked-downlink.md) has that.

Hubs may also doubt each other over parcels that died with their publishers, and then draft different sets. Dead hubs now count toward the third beyond which no hub is doubted. We inferred this cause, and did not observe it.

The real run has the marks of the first three: calls made from 35 to 37 s were all delivered at 40 s, and those made at 38 s waited for a second stall. Nothing recorded there shows the votes.

## Numbers

These are 24 simulated seeds of 100 peers at 200 events a second, of which 35% lose power. Each row adds to the one above it. The differences between the last three are within chance, except for the refused drafts.

| | Seeds with hung calls | Seeds with a refused draft | Longest stop: mean, worst | Mean p99 |
|---|---|---|---|---|
| Before | 2, with 486 calls | Not counted | 1,202 ms, 4,193 | 2,152 ms |
| Repeats with the timeout, and splits among living hubs | 0 | 2 | 985 ms, 1,291 | 1,922 ms |
| The cutoff, the pings, the doubts, giving way sooner, and all hubs watch in an outage | 0 | 3 | 1,005 ms, 1,980 | 1,961 ms |
| Hubs add unreported parcels, in place of all watching | 0 | 0 | 931 ms, 1,271 | 1,840 ms |

To have all hubs watch in an outage failed, since the parcels come before a hub can tell that there is one. In `two-losses` the slowest delivery fell from 4,155 ms to 2,889, and the longest stop from 2,073 to 925.
With 300 peers at 2,000 events a second, two seeds' slowest deliveries fell from 3,964 and 3,279 ms to 2,216 and 2,251.

## What is left

In the real run, some calls also took up to 6.3 s in the five seconds after the cut healed. A cut of a third hung no call in four simulated runs of 150 peers, or in three of 200, so that is untraced.

`bfb7f420` tried two more rules, and they were taken back.

- **A hub that is behind resigns,** since one that is back from a cut answers pings and can do no work. On those three runs, the p99 of the peers that were not cut off was 1,570 to 1,611 ms, and 1,554 to 1,621 without.
- **A hub counts as dead as soon as its regular reports stop.** In one run of 300 peers, drafts differed for 2.5 s after the loss, which is about as long as the pings can take. This rule was in the same build, and was not measured by itself.
