# 623. Rounds with no remembered mark were believed on their proofs, or lost

What [600](600-a-skip-past-held-rounds.md) and [601](601-witnesses-that-have-forgotten.md) left. **Fixed.**

**How it showed.** In simulation. Where every log broke off in the middle of a term, a newcomer reported the retained rounds of that term as `lost`. Where its witnesses had forgotten the checkpoints of a stretch, it took a lying founder's word for it.

**Cause.** Witnesses answered only from memory, which has the ends of recent terms and 1,024 checkpoints.

**Fix.** A peer that can fetch or hold no more asks its witnesses to read their logs, from the first round that it holds. Each names the chain of the last of up to 256 rounds. A step over a quiet stretch is confirmed in the same way, by the round after its checkpoint.
Nothing is waived any more. If most witnesses neither remember nor retain those rounds, the peer skips on their word and reports the gap.

**The limit.** Rounds that only others retain, and that no remembered mark follows within what a peer can hold, are part of that gap. Only a past council's proof speaks for them, and that is what must not be believed.

**Tests.** `a_newcomer_gets_the_retained_rounds_that_no_mark_follows` in [`held_rounds.rs`](../crates/core/tests/stories/held_rounds.rs). `nor_can_it_if_the_witnesses_have_forgotten…` and `a_newcomer_reports_a_gap_where…` in [`old_councils.rs`](../crates/core/tests/stories/old_councils.rs).
The tests of 601 now have the witness forget, where they rewrote its answers, since a rewritten answer would also hide its log.

**Cost.** `AskMark` has one more field, so links are `murmuration/8`. A witness reads its log for a peer that is stuck, and charges that as a fetch. Such a replay goes 256 rounds for each round trip, and at most ten times that a second.
