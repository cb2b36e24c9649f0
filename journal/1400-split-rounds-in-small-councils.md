# 1400. Split rounds in small councils

**The problem.** `regressions/noisy-timers` had a p99 of 1,720 ms on seed 3, where 1,500 is allowed. The worst of the other 47 seeds had 1,195.
One peer's parcels left late and slowly. Seven of twelve seats voted without them. Three had heard of them, waited, and voted with them, so no set had its eight votes. The timeouts then ran from those late votes.

These are simulated. The first column is the same run up to the first split round. The second is the worst p99 of eight seeds, with twelve peers, 45 ms of jitter and 15% loss.

| Option | That run's p99 (ms) | Under loss |
|---|---|---|
| None | 1,720 | 1,734 |
| A seat stops waiting once so many have prevoted what it has that no other set can win | 1,418 | 2,158 |
| It waits as before, but then votes for what it had at the stable age, if that is such a set | 1,510 | |
| Seats time out as soon as it is certain that no set can win | 1,607 | 1,734 |
| **The last two** | **1,324** | |

The first option was the obvious one, and made six of the eight lossy runs worse. We suppose that a seat which votes sooner also times out sooner. The two that were kept do nothing unless the votes differ.

Large councils use [a timer](1202-a-split-known-from-the-votes.md) and not certainty. That would not do here, since honest seats of a small council vote up to 300 ms apart.
