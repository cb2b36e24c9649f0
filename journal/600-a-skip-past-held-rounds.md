# 600. A skip lost rounds that waited for witnesses

A bug of the fix of [550](550-a-founder-that-turns-liar.md). **Fixed,** in the end by [620](620-a-skip-before-the-last-witness.md) and [623](623-witnesses-that-read-their-logs.md).

**How it showed.** In simulation, with no liar. The logs had one event, and then a hole where they had dropped a quiet stretch. A newcomer reported that event as `lost` if its disk hung for a while, or if its witness's marks came late. Before 550 it delivered it.

**Cause.** The newcomer asks for the round after those that it holds. Servers lacked that, so it looked for a checkpoint, and skipped there although the rounds that it held were confirmed, or were about to be.

**Fix.** It makes no skip that loses events while held rounds can be delivered, or while most witnesses have yet to answer about their last mark. If most are in reach, it waits 20 s at most for that answer.

**Tests.** `a_newcomer_whose_disk_hangs…` and `a_newcomer_whose_marks_are_late…` in [`held_rounds.rs`](../crates/core/tests/stories/held_rounds.rs).

**What that left.** If every log in reach breaks off in the time of a past small council, the rounds after the last mark that most witnesses remember are part of the `lost` gap, although they are retained. Those are up to 31, or up to 4,095 if the marks are old.
A hole begins at a checkpoint, so this takes logs that broke off because their peers skipped, or were damaged. To deliver those rounds on their proofs would let a lying founder serve a few false ones and stop, which is 550 again.
