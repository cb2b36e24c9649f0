# 370. The fuzzer was easier than it said

**How it showed.** The guarantees said that it excuses nothing within the bound. But one accepted call in a minute counted as recovered, so it could not see a publisher that was nearly shut out. It did not judge the 40 rounds. Empty disks alone earned an excuse.

**Fix.** Every peer must now have five calls accepted in a row. Empty disks excuse nothing. A world with every seat running and enough logs must go on. The command fails a seed in which a healthy peer waited over 40 rounds for an event or an answer.
An old disk stops counting toward progress only once it says that it is a copy.

**Open.** 16 of 1,200 simulated worlds with old disks, empty disks or power losses recovered but were late, nearly all by hung calls. They were not traced. Some may be stalls that the terms of progress allow, since the checker's idea of health knows nothing of grown quorums.
The sweeps in the tests do not fail on that, and `known_issue_some_random_worlds_recover_but_miss_deadlines_on_the_way` shows it.

It still chooses lasting contacts with hindsight, and has no tickets. [simulator.md](../docs/simulator.md#the-fuzzer) now says so.

**Cost.** Five times as many calls in the calm, and a second pass of the checker.
