# 1000. Stalls that the checks had seen and not traced

All are from [real processes](1102-the-audits-runs.md). No answer was wrong, and none is a new bug. A fourth, in `drawn_hubs`, was one: [1030](1030-a-busy-peer-that-answered-nobody.md).

## A bare quorum stood still (`oblivion`, seed 9305)

Two of six seats were killed, so each of the other four was needed. Six trials shared four cores, and the peers ran at a low priority. Nothing was delivered for 1.5 s, and in that time one of the four took 1.3 s over a status.
Two others said `holding` before the usual 3 s. A peer does that after 1 s if it hears fewer than a majority, as it would with a third seat silent. So this is [the documented wait](../docs/guarantees.md#when-the-world-halts) for a quorum, caused by [a lack of processor time](392-calls-that-hang.md).

| Run | The slowest status | The longest stall |
|---|---|---|
| Seed 9305, six trials on four cores | 1.30 s | 1.52 s |
| Seed 9505, beside other trials on eight | 0.23 s | 0.65 s |
| Seed 9305, alone on two | 0.08 s | 0.26 s |
| Seed 9506, alone on two | 0.05 s | 0.13 s |

## A world stalled again just after it had resumed (`forgetful`, seed 9303; `dead_contacts`, seed 9505)

Both are of the first group in [370](370-the-fuzzer-was-easier-than-it-said.md). All four seats were needed, and all peers shared one core.

| | `forgetful` | `dead_contacts` |
|---|---|---|
| Why all four | Two had an empty or an old disk | All had rebooted |
| Why calls were taken | 32 old rounds were sealed, so the other two said `live`. One seat was still replaying, so the votes must have been those of its last run | Two followers are `live` for the first 3 s of a stall. One round was sealed just before that ran out |
| Waits that are documented | 1.6 s for the replay, and 1.5 s before a restarted seat votes | 2.5 s before a rebooted seat votes |
| The rest | 2.1 s | 3.4 s |

The records do not show votes, so both faults were repeated 50 times in all with a daemon that printed them. In 14 rounds the votes went on for 0.7 to 1.5 s after the last seat had begun, and each of those was contested.
Restarted seats have different parcels, so the first attempt fails, and sometimes the second. Meanwhile they sign all the other open rounds at once. That makes their ticks late, and a seat's patience grows by eight times that lateness:
from 0.11 s to as much as 1.25 s in those rounds. The next attempt needs every seat's timeout, so it waits for the most patient.

That is the likely cause of the rest, but no repetition took as long as either. **A wrong guess** was that a seat waits for a stall anew after each sealed round. It does so once.
