# 1700. Real-time tests under pauses

**Problem.** About one real-time test failed in each whole check while other tenants took processor time.

**Method.** A model that had written none of the code ran the 484 tests, eight at a time. On four cores beside a build, all passed. It then ran them on three, beside another build, and paused a random 60% of their processes for a quarter of the time, for 80 ms on average. Eight failed.
The newest tests also ran six times with pauses of 150 ms.

| Test | Cause | Now |
|---|---|---|
| Skyreach's `churn`, three times | A starved peer refuses large events. See below | While the history is being filled, a bot rests once its peer has refused a large event for 3 s. Limits and assertions are the same. Six runs of six pass |
| Two tests of snapshots | The world held while they filled its log with events of 16 KiB | Such a fill sends them again. Small events may still not be refused as `holding` |
| `a_certified_world_turns_away…` | The peer was not live when the owner's order came | The order is given again |
| `a_player_learns_its_outcomes…`, once | After it lost its log, the game's last news for 90 s was that its peer was replaying. **Not traced:** 32 more runs under pauses passed | A failed wait prints the peer's status, which [found the cause](1900-a-snapshot-on-its-way.md) |
| Three tests with raw sockets, and probably one of `sleeping` | The pauses are signals, which interrupt a read and wake a process that the test has stopped | Unchanged |

Two races were found by reading. A test of recoveries crashed a peer once a snapshot was listed, and now waits for its seal. The bindings' tests of showdowns bore a second commitment only before `commit_by`, but it can be sealed later.

## Large events at a starved peer

Once its world falls behind, a peer that waits for a core lowers its ration towards 4,000 bytes. A large event must fit half of itself into that, beside all that the peer has lately published.
In two traced runs, single events of 16 KiB were refused as busy for 20 to 42 s, while the world took about 120 small ones a second. No answer is wrong. [1901](1901-large-events-at-a-starved-peer.md) has a cure that was tried, and the test.

## Two changed tests

- `the_mark_of_a_ticket…when_no_witness_answers` is as strict on safety: its first half is unchanged, and the newcomer must still find the true history. It asks less for progress, since one member that is no witness now answers. [The rule](1260-trustees-and-handovers.md#the-rule) requires that.
- The patient flood's test searches 48 seeds, not 12. It expects a failure, with the same limit, and a broken order does not satisfy it. But only one panic of each eight seeds is seen, so a slow seed can hide another's violation.
