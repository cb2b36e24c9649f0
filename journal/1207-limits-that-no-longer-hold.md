# 1207. Limits that no longer hold

**Open.** These passed at `591e8ab4`, and fail at `80f93c14`. Their seeds and limits are unchanged, and each now expects its failure. No run has a miss or a wrong answer, and no cause has been traced.

- **All hubs have a tenth of a core.** Six calls of 30,000 hang, where none may. It was 5 at `c90e3bf9`, 56 at `c304a885`, and none with [1242](1242-mute-hubs-and-idle-sources.md)'s last cure alone, so luck has a large part.
  The test is `known_issue_hubs_with_a_tenth_of_a_core_hang_a_few_calls`.
- **`regressions/noisy-timers`** has four contested rounds on seed 3, and a p99 of 1,720 ms, where 1,500 is allowed. The other 23 runs pass. It is in [the lab's list](../crates/lab/tests/known/mod.rs).
- **`two-losses`** had 16 hung calls at 100 peers. It passes again: [1421](1421-after-a-third-is-lost.md).
- **`heal-split`** at 100 peers was already slow to publish again. With lasting contacts, deliveries took 7.7 s to resume too, where 3 are allowed. They are in time again: [1420](1420-the-burst-after-a-hold.md).
