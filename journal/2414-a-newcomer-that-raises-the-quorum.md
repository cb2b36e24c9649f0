# 2414. A newcomer with no seat raises the quorum

**How it showed.** An independent model that tested the core in small worlds found it, on real daemons. Four of nine crashed, a tenth joined, and the same nine seats then needed six votes.

**Cause.** A council bears the liars among all voters, and seats only the ready ones, so f rose before n did.

**The first cure was undone.** In it, a council in which everyone sits kept the last one's f at most, unless it gained a seat or the settings changed. All three forms of the fault then passed on real daemons.
We had argued that the same seats can have no more liars than before. [The search of handovers](../crates/core/src/council/tests/handover.rs) refuted that: the bound is a share of all voters, so a seat may begin to lie once there are ten, and nine seats with a quorum of five can then be split.
Our first answer was to change the search's model, which only excused the loss of safety. Another model turned that down.

**Fix.** A sponsor holds back an application that would raise the quorum, until that many able seats have been heard since it came, much as [a ban waits](2413-a-next-council-that-cannot-vote.md). It counts the applications that it has just published too.
The newcomer applies again until the dead are evicted.

The first form counted any seat that had been heard lately. It passed the story and failed on real daemons, where the newcomer applied within a second of the crash.

**Safety.** No rule of the ledger or of the vote changes. A held application is one that the network could have lost.

**Cost.** A join that raises the quorum waits for the next heartbeats, or for the evictions. On real daemons that newcomer was live after 16 s, among nine and among three.

**What is left.** A crash just after the join is one more than ten voters bear.

**Test.** `a_join_waits_for_a_council_that_can_vote` in [`next_councils.rs`](../crates/core/tests/stories/next_councils.rs), which was the expected failure, and `so_does_one_that_comes_before_anyone_has_noticed_a_crash`.

**Two faults of the first cure.** Its wait had no bound, so on the fuzzer's seed 2000196 one seat that was heard and never able kept eleven newcomers out. A sponsor now holds applications back for 250 rounds at most.
It also waited for new heartbeats when every seat had just been heard. That shifted the scenario `growth` onto a course in which four calls were refused, 5 to 10 s before its end. Those refusals were not traced. A seat that was heard in the two rounds before the application now counts.
[2858](2858-joins-through-several-sponsors.md) has the case of several sponsors.
