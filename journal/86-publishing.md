# One decision on publishing, and an answer in time

Figures are simulated. This builds on [15](15-admission.md) and [18](18-floods.md).

## The problem

Tests spread over five files decided whether a peer could publish, and none promised an answer. In `stampede`, 15,000 to 31,000 calls had
none after 40 rounds. One of them did not even work: each new call moved the publisher on by a round, so a busy one ignored its own pace and
stamped ever further into the future.

## What we built

`admit` takes or refuses a call, and `allowance` says how much goes into a round. Both go by one pace: the lesser of what the uplink carries, and the
publisher's present rate plus 30% of the room left in the world. A call is taken if those ahead of it fit ten rounds, and is refused if it is in no parcel
after twenty. That refusal is definite. A call that a stopped world has already kept past its deadline is still delivered.

Before is `64b2f3d^` and after is `bae7c51`, with other work between them, and both with the pacer and the council. Latency counts from a call's first try, and games retry four times.

| | p99 (ms), before | After | Hung calls | Accepted |
|---|---|---|---|---|
| `skyreach`, 1,000 peers, 20 s, seed 11 | 834, upload 2.99 | 816, upload 2.94 | 0, 0 | all, all |
| `flood`, 100 peers, seed 2 | 2,032 | 1,991 | 0, 0 | 35%, 39% |
| `stampede`, seed 8 | 6,663 | 2,641 | 20,184, 0 | 11%, 13% |
| `bloat`, cut to 150 peers and 22 s, seed 4 | 9,490 | 3,104 | 9,822, 128 | 67%, 63% |
| The same, seed 5 | 4,295 | 3,487 | 0, 80 | 71%, 63% |
| `clumps`, 100 peers, seed 1 | 1,124 | 1,031 | 0, 0 | all, all |
| `dropouts`, seed 3 | 2,586 | 1,650 | 1, 0 | all, all |

So `bloat` is quicker, and accepts less. Calls still hang at a peer whose own deliveries lag, as a 1 Mbit/s one's do in `bloat`, since a call is
answered only when its round is delivered there. One `stampede` in three fresh ones had 256 hung calls.

## The share of the room

A lone clump wants all the room at once, and twenty stampeders must not each take it. At 40%, clumps of 1,000 had a p99 of 1,165 ms, and two stampedes of four set
off a throttle. At 30% it is 1,276 ms, and none of three did. A clump of 2,000 took 1.6 s in a near variant, and a few of its calls were refused once.

## The load went round in circles

Once games retried, a full world swung between 650 and 1,700 kB/s every eight rounds. The share falls 8,000-fold over a third of the load, so in each dip everyone
was let in at once. On the short `bloat`, two seeds:

| The load is | p99 (s) | Accepted at the first try |
|---|---|---|
| Its latest value | 3.4, 5.6 | 40%, 37% |
| Its peak, fading over 24 rounds | 3.0, 3.9 | 34%, 33% |
| The greater of that value and its mean over 32 rounds | 4.7, 3.0 | 39%, 40% |
| **The greater of 0.8 of it and that mean** | **2.8, 3.0** | **46%, 45%** |

With 0.65, and neighbours still judging by the latest value, honest publishers were muted. Both sides now use the same smoothing.

## Peers disagreed on the capacity

In `flood` at 500 peers, seed 12, only 87% of the honest calls were accepted. A trace of every refusal showed two honest publishers, both busy, and neither had been muted. Each peer took the
world's capacity from the mean of its own 32 neighbours' uplinks. The flooder made it 1 MB/s and filled three quarters of that. Those two made it 0.85 MB/s or less, so they found no room, and slowed
to two parcels a round. The same error kept refusing busy publishers long after the burst in `bloat`.

**Wrong guess:** that the busiest publisher should simply leave more room. With 0.6 of its own rate left free, 98.4% were accepted and 5.7% were still refused once, since in that run a busy publisher's estimate was 0.73 MB/s.

Heartbeats now carry each peer's mean, in one byte, and a peer goes by the mean of those, each held between the quartiles. On seed 12, `flood` at 500 peers then passes. So does the latency of `bloat` at 500, whose p99 after
the burst had been 1,249 ms against a limit of 1,050. `skyreach` at 500 and `stampede` at 200 barely change (p99 743 and 2,756 ms, from 743 and 2,594).

**`bloat` at 500 still fails, with 6 hung calls** (21 before). All were at one 1 Mbit/s peer, whose rate had fallen to the floor. Its parcel missed a round, and it delivered the second stamping 3 s late.

## Repair before the round closes

A line that goes dead for 30 ms loses all copies of a parcel, and its announcements too. Our first repair answered *any* request for one's own parcel with some reach. It cost 1 to 4% of upload,
and did nothing for `dropouts`: 4,769 and 3,770 events were stamped again, against 3,400 and 4,288 with no repair. Nobody had heard of the parcel, so nobody asked. Now a publisher reminds three of the
links that it pushed to, three times. One that asks has lost the parcel, and gets it with a quarter of the reach. On a later commit the same seeds gave 19 and 147.

## What no scenario missed

Each was switched off alone. "Flooders" is a tenth of 150 peers, on two seeds.

| Heuristic | Without it | |
|---|---|---|
| A pace that halves on a miss, a limit from the uplink's rate, a cap on the queue, and pacing after a throttle | The table above | Replaced |
| A quiet publisher sends at once | p99 856, 827, 903 ms against 859, 826, 899, and 1% less upload | Removed |
| A throttled publisher takes less as the world fills | Flooders: 85 and 80% accepted, against 85 and 75% | Removed |
| A parcel may keep its round for a quarter of the next | p99 877, 884, 950 ms | Kept |
| A publisher far over its share pauses | Honest peers muted in `bloat` | Kept, with no state |
| Neighbours' warnings; usage earned in a throttle | 393 and 270 hung calls against 130, on the seed with a throttle | Kept |
| The allowance halves in a second flood | No change. But a thousand flooders fill ten worlds with the whole of it, and we ran none so large | Kept |
| Light publishers do not give way to heavy ones | No clear change with flooders; journal 18 measured a gain | Kept |

## Refusals in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### When a peer is busy

A peer refuses a call as `busy` rather than let a queue grow. Its status gives the reason when it takes less than usual.

| When | What the peer does |
|---|---|
| A call has found no room for 20 rounds, and a second at least | Refuses it, with all that wait behind it |
| It has just refused calls in a flood, does without hubs, or is in a crowded world on narrow lines | Waits as little as half of that |
| The world is nearly full, or has a backlog | Refuses at once what is over its fair share, and takes more again by degrees |
| A busy world of over 48 members has just stopped holding | Refuses new calls for 15 rounds, so that those it had taken go first, and then takes more by degrees |
| Its paths are too long for the world's rounds | Waits 30 rounds, and 3 s at least |
| It is short of processor time | Refuses a backlog after 1 s. If it alone is falling behind, it refuses every call at once, as `catching_up` |
| A world of up to 64 seats has slow lines | Admits only what the votes leave room for |
| The world is flooded | Refuses what is much more than it used to publish, until 4 s after the flood's last sign |
| It has been suspended for flooding, which takes a modified peer or a second user of its key | Refuses everything for five minutes |

An event that misses its round is sent again in a later one, but not once its call is older than those waits. The call then ends when the round of its last try is sealed.
If the peer has held meanwhile, the call gets one fresh start.
