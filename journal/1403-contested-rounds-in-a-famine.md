# 1403. Contested rounds in a famine

**The problem.** `famine` slows all machines at once. The slack takes about a second to follow, and meanwhile a round or two are contested. Those were sealed 3.3 s after their ends, and a call that had been repeated once then took over 4 s.
Up to ten calls in 44,000 hung, in about two runs of five. All runs are simulated, and most had the load cut to between 11 and 15 s.

| Option | Runs with hung calls |
|---|---|
| Drafts wait longer for some reports, or for all ([1402](1402-a-thousand-real-peers-again.md)) | 6 of 10 |
| Parcels leave a second slack sooner | 2 of 4 |
| And drafts wait a second slack | 1 of 4, with more rounds contested |
| Seats time out once no set can win | 1 of 1. The timeouts came 110 ms sooner, and the proof no sooner |
| The stride doubles twice without waiting to see what the first did | 0 of 4. If it must also be overdue, 1 of 4, and it made no difference to that one |
| **Hubs gather a contested round's votes without the slack** | 0 of 3 at full length, where it was 1 |

The last seals such a round about 100 ms sooner. It sends more sums, but only for those rounds. These are few runs, and **the margin is thin:** the cause is the slack's lag at the onset, which is not cured.
