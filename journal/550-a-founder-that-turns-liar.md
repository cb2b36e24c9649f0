# 550. A founder that turns liar misleads or stops newcomers

**Open. No cure has been tried.**

**How it showed.** In simulation, in a world of ten seats with three honest lasting contacts, where only the founder lies:

- A newcomer whose contact was the founder went `live` in a history that the founder had made up. It did so too once the honest peers had dropped the first rounds.
  With the liar no nearer than the others, it delivered the false event and then stopped as `diverged`. Given a true later checkpoint, it stopped with no event. Through an honest contact it got the true history.
- A newcomer whose contact was honest stopped as `diverged` when the founder sent it a proof, with another anchor, for one of the first rounds. Since [520](520-a-restart-undid-a-stop.md) a restart does not help, although its log is true. Trusting its folder does.

**Cause.** Honest witnesses vouch for the checkpoint from which the newcomer starts, which here is the founding's, and not for the rounds after it. In the first of those the founder alone is a quorum, and it keeps its vote key while it is a member.
[The guarantees](../docs/guarantees.md) assume that every past council stays within its bound. For the first that means that the founder never lies, however large the world has grown, and lasting contacts do not lift that assumption.
By our reading the same goes for anyone who was ever the only seat.

**Tests.** The two `known_issue_a_founder_that_turns_liar…` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs).

**What might cure it.** A peer that has witnesses could deliver no replayed round until that leads to a later point which they name, and drop the server of any that does not.
