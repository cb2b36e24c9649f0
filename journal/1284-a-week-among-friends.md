# 1284. A week among friends

**The problem.** Of three real players one slept, and 40 s later another. The third held even after the first woke, since that had been evicted. And four to nine friends who quit together and reboot wait for every one of them.

**What was built.** A game can suspend its peer. That is a leave after which the peer keeps running and keeps its keys, so it inherits all that leaving has learnt: it waits for those who stay to be able to vote, sees the silent evicted, and hurries the clock.
A change that only takes back `Ready` would have kept the player's place, but takes 33 to 64 rounds, which is longer than systems wait before they sleep.

## The count

[`weeks.rs`](../crates/core/tests/stories/weeks.rs) plays 20 weeks of three to eight friends in virtual time. It is a story and no scenario, because an evening needs an owner who acts only if it fails. Each friend comes to four evenings in five, and one naps or crashes in the middle.
They quit together one time in five, and otherwise in turn, a third of them by closing the lid. Machines that do not sleep are switched off. Of the 120 evenings that follow another, so many needed a recovery:

| | The last one out stays away | One of those who quit together stays away | Another stays away | In all | Naps that held the others up |
|---|---|---|---|---|---|
| Games do not suspend | 18 | 17 | 6 | 41 | 10 |
| **They do** | 18 | 17 | 0 | **35** | 0 |
| They do, and `rollbacks` is 1 | 18 | 7 | 0 | 25 | 0 |

On each of those evenings every waiting peer's status named the same absent friend. **So suspending cures sleep, and most recoveries have another cause.**

## What was not built

- **Going on without the last one out** is unsafe in any design. That friend could seal alone, and the others cannot tell whether it did. Only never letting one play alone would help, or a voter that is always there.
- **Handing the world to one friend when all quit together** would turn the 17 into about 5. But a lone seat bears no old disk where five bear two, and such a quit takes 6 to 10 s in place of about one, which a shutdown cuts short.
- **Doing without one rebooted seat** bears one old disk fewer ([470](470-old-disks-in-a-larger-council.md)). The owner can now choose that in a running world, which is the last row.
- **Not evicting one of three** would let the first sleeper stand in for the second, with no help from the game. But three seats need all three after a restart, so one friend who has gone for good and one crash would then stop the world.
  That stays open, as `known_issue_two_of_three_sleep_in_turn…`.

What is still open has an expected failure, `known_issue_friends_cannot_reopen_a_world_while_the_last_one_out_stays_away`.
