# 1207. Limits that no longer hold

These passed at `591e8ab4`, and failed at `80f93c14`. No run had a miss or a wrong answer. We first made each test expect its failure, which was wrong: every one had a cause that could be traced. They are now as they were.

- **All hubs have a tenth of a core.** Six calls of 30,000 hung, because [the hubs resigned too soon](1401-hubs-that-resign.md).
- **`regressions/noisy-timers`** had a p99 of 1,720 ms on one seed, from [four split rounds](1400-split-rounds-in-small-councils.md).
- **`two-losses`** had 16 hung calls at 100 peers. It passes again: [1421](1421-after-a-third-is-lost.md).
- **`heal-split`** at 100 peers was already slow to publish again. With lasting contacts, deliveries took 7.7 s to resume too, where 3 are allowed. They are in time again: [1420](1420-the-burst-after-a-hold.md).
