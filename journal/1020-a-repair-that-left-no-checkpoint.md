# 1020. A repair left rounds with no checkpoint before them

**How it showed.** By reading, while curing [960](960-a-burst-that-outgrows-the-retention.md), and then with real peers. After `repair`, every start failed with "it has no checkpoint", until the log was moved away. No answer was wrong.

**Cause.** A log can begin in the middle of a stretch: after a crash while old segments were being dropped, if its first segment was moved away, and now after a burst.
If the last round that stands lay in that part, the cut took every checkpoint and left the rounds.

**Fix.** The repair then empties the log, as it does when no round stands, and says that the next start needs a contact. The plan is still on disk at that point, so a crash repeats the step.

**Test.** `a_peer_is_repaired_whose_log_keeps_the_last_round_that_stands_but_no_checkpoint_before_it` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs), with real peers.

**Cost.** The peer joins as a newcomer does, so a reader that had not reached the last event that stands may get a `lost` gap.
