# 1032. Planted bugs that were no longer caught

**Fixed.** These were faults of the tests, and not of the peer. All runs were simulated.

**How it showed.** `scripts/plant-bugs` had not been run since the fixes of `murmuration/8`. At `3ad5a69` and just after, it caught 23 of its 29 bugs.
[Regressions stop biting as the core changes](110-checks-that-can-fail.md), and two of these six had been known not to.

| Planted bug | Why it was missed | Now caught by |
|---|---|---|
| `far-behind`, `laggard-asks` | No seed of 12 failed | A story, and a unit test, of the very rule |
| `noisy-timers` | The same | A unit test for each of its two guards |
| `slow-and-quiet` | 3 seeds of 12 failed, where the script wants 4 | `slower-and-quiet`, with 250 ms on each line: 6 of 12, and none with the fix. With 150 and 300 ms, 0 and 1 failed |
| `unsynced-vote` | Seats now find that they have forgotten votes, so the world holds and does not split. The script looked only for wrong answers, and we stopped it after 12 minutes | The same scenario, judged for progress too. `scripts/plant-vote-bugs` still plants it for the split |
| `same-quorum` | By default a small world now waits for every rebooted seat, so the planted rule was not used | `borne-backup`, which bears one rollback: 4 of 46 seeds split, and none of 200 without the bug |

The old scenarios still run in CI, unchanged. The script was run in two parts and not again as a whole, and the new scenarios of `slow-and-quiet` and `same-quorum` were tried by hand.
