# 7202. A thousand real peers, with starved publishers that sign first

**The questions.** The tail of [the last runs of 1,000](6200-a-thousand-real-peers-on-one-vote.md) was mostly calls made on starved machines. On one machine, [signing first](7201-starved-peers-and-their-leads.md) takes a starved publisher's lead from 650 ms to under 150.

1. Does the shorter lead hold where the machine also delays packets on their way out, and does the rule for a starved sixth stay off among half-busy machines? One machine has no tunnels, and starves peers only by their turns.
2. Does the final build pass `skyreach` with a p99 of 900 ms?
3. Why did the loss of a third stop the world for 4.7 s? The simulator gives 0.7 to 1.8 s.

The smallest cluster that can tell is that of the earlier runs: 48 machines of 8 cores.

All runs are real, of `skyreach` at 2,000 events a second, built without link-time optimisation. The machines were virtual, and their tunnels had a round trip of about 4 ms. *Stolen* gives the cores that other tenants took from the median machine and the worst. No run had a violation.

## The lead of a starved publisher

These ran in turn for 30 s on seed 66201, with `--genesis`. None had a miss or a hung call, and all but the fifth passed.

| Signing first, with this much of the slack | Stolen | p50, p99 (ms) | From a call to its round's end, p99 (ms) |
|---|---|---|---|
| Off | 0.5, 3.8 | 576, 808 | 216 |
| Half | 0.5, 2.8 | 587, 1,123 | 236 |
| **All** | 0.4, 2.7 | 573, 722 | 176 |
| Off | 0.5, 3.3 | 572, 847 | 240 |
| Half | 0.4, 4.9 | 568, 985 | 228 |
| A quarter | 0.4, 3.3 | 572, 779 | 224 |

The machines' luck outweighs the change, so **no gain is shown at this size.** The second run had the only contested round, which a parcel that barely made its cutoff could cause. We kept the whole slack as the safest. Under 2% of the peers were starved at a time, and the world skipped no rounds for them.

## The final runs

These ran in turn on other machines, for 180 s with real joins. None had a miss or a hung call.

| Build | Seed | Stolen | p50, p99 (ms) | Slowest (ms) | The worst peer's p99 (ms) | Most of a line |
|---|---|---|---|---|---|---|
| `342e81a9` | 66311 | 0.5, 3.9 | **593, 1,009** | 4,511 | 2,694 | 49% |
| `01a52e50` | 66311 | 0.4, 3.4 | 726, 966 | 4,226 | 1,673 | 52% |
| `342e81a9` | 66312 | 0.5, 3.4 | **578, 829** | 3,989 | 2,516 | 48% |

**`skyreach` did not pass, and 900 ms held on one seed of two.** It allows the worst peer a p99 of 2,000 ms, and the slowest delivery 4,000. On the same seed the last release had the better tail, and a median that was 133 ms worse.

No round was contested. In the first run the eight peers with the most slow rounds were all on the two machines that lost nearly half of their cores, where peers waited for one half of the time. Those are 4% of the peers, so they set the p99.
The last release probably spares them by using every second round, which its median suggests and we did not trace. The new build uses every round while its median voter has time.

**The roofline** is about 700 ms, which is the p99 of the calmest half seconds. A machine of 21 peers needs over 4 of its 8 cores, so one that loses 4 cannot keep up with every round. To pass there, either a peer must be a fifth cheaper, or the whole world must slow down for 4% of its peers, which liars could then demand too.

All runs here predate [two last changes](7701-two-changes-that-failed-fault-tests.md), which brought the probation back and have a starved peer sign first only after 12 rounds.

## A third of the machines fail

Sixteen machines were cut off or lost power at full load, after real joins. Each row had other machines, and every accepted event was delivered.

| Build | Seed, seconds | Faults | Longest stop (s) | Hung calls | Misses |
|---|---|---|---|---|---|
| The trial of signing first | 66202, 75 | Two cuts, of 15 and 12 s | 2.8 | 2,102 | 0 |
| `342e81a9` | 66313, 100 | A cut of 15 s, and one of 23 s in which they lost power | **12.8** | 3,874 | 29,079 |
| **That, with the change of `af9e1069`** | 66313, 100 | A cut of 15 s, and a power loss of 12 s | **2.4** | 132 | 0 |

**The second run found a regression that was half an hour old.** Its first cut stopped the world until the heal. `67d7102b` had let a hub stop waiting for the reports of hubs that had died, unless it was sluggish. We suppose that hubs then drafted out of step, and did not trace that.
The same commit changed the trees too, but only above 512 members. So we compared the builds before and after among 240 simulated peers, in [`third-cut-off`](../scenarios/known/third-cut-off.toml), on seeds 1 to 8.

| | Longest stop (ms) | Hung calls |
|---|---|---|
| `579b6652` | 1,456; 1,531; 535; 1,787; 887; 1,250; 1,143; 568 | 10 on one seed |
| `342e81a9` | 3,409; 1,664; 1,060; 3,269; 884; 1,481; 1,082; 570 | 6,520 on three |

`af9e1069` took that wait's change out. One real run with it and one without do not prove that it was the whole cause of the 12.8 s.

**What is left is the rounds that were under way.** Every loss was followed by contested rounds, and then the world went on with two votes, at a median of 800 to 900 ms. With a third gone, nearly nine in ten of the rest must prevote one set. A seat that sees an outage takes no redraft, so it needs a timeout and a suggestion by gossip, of whose links a third are dead.
When a quarter were cut off in one simulated run, no round was contested and the world stopped for 484 ms. Among 400 and 600 simulated peers a third stopped it for 0.7 to 1.8 s, on five runs. Real peers take up to twice that, and the earlier runs' 1.6 and 4.7 s are probably the same thing with other luck.
The roofline is one timeout and one more vote, or about 1.2 s. No policy was tried, and `known_issue_long_search_the_world_stops_for_over_a_second_when_a_third_are_cut_off` stands for it.
