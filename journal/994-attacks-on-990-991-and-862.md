# 994. A search after 990, 991 and 862, and attacks on them

All runs are simulated, on commit `1c0c72e9`, which is before [993](993-two-more-ways-around-a-held-round.md). **No seed gave a wrong answer within the bound, and none panicked.**

```
murmuration-lab fuzz --every-family --from $((960000 + 10000 * N + 20 * i)) --seeds 100 --max-peers 20 --lasting-contacts N
murmuration-lab fuzz --old-disks --from $((96000000 + 10000 * N + 50 * i)) --seeds 50 --lasting-contacts N
```

| | Every family, N = 0 | N = 3 | Old disks, N = 0 | N = 3 |
|---|---|---|---|---|
| i | 0 to 17 | 0 to 16 | 0 to 20 | 0 to 20 |
| Seeds run | 1,639 | 1,534 | 1,050 | 1,050 |
| Recovered | 1,507 | 1,447 | 477 | 473 |
| Of those, late | 17 | 21 | 2 | 2 |
| Held safely, with too few seats | 79 | 81 | 486 | 474 |
| A peer was stranded | 0 | 0 | 2 | 0 |
| A newcomer was left out | 40 | 0 | 0 | 0 |
| A wrong answer beyond the bound | 7 | 6 | 79 | 103 |
| **A wrong answer within it** | 0 | 0 | 0 | 0 |
| Stuck | 6 | 0 | 6 | 0 |

**All twelve stuck seeds are stuck at `3ad5a699` too,** which is before these fixes. They were not traced.
They are 2960307, 5960119, 5960165, 5960176, 5960253 and 5960308, and with old disks 96000117, 96000230, 96000741, 96000800, 96000902 and 96000923.

## Attacks

| Fix | What was tried | Result |
|---|---|---|
| [990](990-three-ways-around-a-held-round.md) | Pauses of 20 and 31 s during a recheck, and servers that give back only some of the rounds that were dropped | Two faults, which are 993 |
| [862](862-a-skip-from-another-history.md) | A follower's log from every 1.3 s of three histories, in which seats came, left and were evicted, and the founder sat alone twice. One had a recovery, and one had 14 more seats come and leave. It was started from each, with a later checkpoint | All 193 skipped, and none stopped. This ran with 993 |

**Read, and not run.**

- 990: only a round that is sealed under the seat's own ledger starts the 30 s, and they start once for each head. So a follower or a lasting contact cannot renew them.
- 862: a council's name is 16 bytes of the chain that fixed it, so the same seats never sit again under one name. Its end is written once, in the round that fixes the next, and the table is part of a checkpoint's hash. A council that either table has forgotten is not compared.
- [991](991-a-seat-left-alone-in-a-fork.md): `Resealed` is taken from anyone at any time, by code that is the same in the last release. It stops nobody: only a true second proof does, and any caller could ask for those rounds before. The replay's loop ended at a false round before, too.

**The tests that changed.** 862's expected-fail test has a longer fork, and asserts the same. Its old story is now an ordinary test, and the two beside it run their old stories and a new one each.
