# 951. A search of the merged cures, and attacks on them

All runs are simulated, on commit `188c5e0f`, which is before [950](950-seats-that-sealed-anew-what-they-held-back.md). **No seed gave a wrong answer within the bound, and none panicked.**

```
murmuration-lab fuzz --every-family --from $((940000 + 1000 * N + 20 * i)) --seeds 100 --max-peers 20 --lasting-contacts N
murmuration-lab fuzz --old-disks --from $((94000000 + 10000 * N + 50 * i)) --seeds 50 --lasting-contacts N
```

| | Every family, N = 0 | N = 3 | Old disks, N = 0 | N = 3 |
|---|---|---|---|---|
| Seeds run | 1,344 | 1,446 | 1,000 | 1,000 |
| Recovered | 1,237 | 1,380 | 449 | 442 |
| Of those, late | 15 | 18 | 0 | 5 |
| Held safely, with too few seats | 68 | 63 | 478 | 455 |
| A peer was stranded | 2 | 0 | 2 | 0 |
| A newcomer was left out | 32 | 0 | 0 | 0 |
| A wrong answer beyond the bound | 2 | 3 | 64 | 103 |
| **A wrong answer within it** | 0 | 0 | 0 | 0 |
| Stuck | 3 | 0 | 7 | 0 |

**All ten stuck seeds are stuck in the last release too.** They are 1940224, 2940146 and 4940244, and with old disks 94000117, 94000208, 94000240, 94000262, 94000552, 94000781 and 94000806.
By their last status, nine wait for contacts or for a seat that has lost its log, as in [845](845-a-search-of-every-family.md). In 94000781 four of eight seats have old or empty logs, and the status asks for the owner's recovery.

## Attacks

| Fix | What was tried | Result |
|---|---|---|
| [924](924-a-second-proof-during-a-recheck.md) | 56 forks of nine seats or of a founder, whose lasting contacts were in the fork, among its friends or gone. Some stalled for 35 s before the cut healed | No fork went on. Some seats stopped that could have caught up, which is 950 |
| [923](923-a-resumed-follower-that-stopped.md) | 24 forks that had heard of a later recovery, and where a seat or a guest published 5 to 150 s later. And 12 followers that were resumed with calls open | No call of a fork was then accepted, and no follower stopped. The other seat of a fork still delivers the event that stops its publisher |
| [911](911-a-late-gap-for-a-delivered-repeat.md) | All 63 ways in which some of three parcels and their repeats arrive | Each event that arrived was delivered or reported. It is now a test in [`late.rs`](../crates/core/tests/stories/late.rs) |
| [910](910-roots-of-another-world-or-an-older-time.md) | 29,630 choices of roots, in every order of five steps: a start with or without a ticket or a log, or a note of members | Each went by the newest roots, unless it was told to found and its world file named no founding. That start ignores `way-in`, as it did before |
| [900](900-a-slow-timer-on-a-line-that-reorders.md) | 120 runs of four quick restarts, each with up to a second of first heartbeats lost | No true timer was corrected |

920, 921, 922 and 931 were only read.
