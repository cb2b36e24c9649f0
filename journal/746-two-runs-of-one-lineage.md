# 746. Segments of two runs with one lineage made one log

**How it showed.** On a simulated disk. An old log went on unnoticed, so it began no lineage. The other run's segments were then poured over its older ones, and readers got that run's event with no gap.

**Cause.** Only the lineage tied a segment to the one before, and [the stamp](591-a-trusted-log-kept-its-lineage.md) covers only the log's end.

**Fix.** A segment begins with a *link*: the checksum of the last block with an event before it. That block holds the chain's hash, so it stands for all earlier events.
Earlier segments that end with another are damage, and are set aside. A hole holds no event, so the link holds across it. It is a frame with no body, which earlier versions pass over.

**Why not the chain itself.** A start would have to decode every checkpoint. And a segment that ends early, at the same position as the next checkpoint, looks just like a skip over quiet rounds.

**Test.** `segments_of_another_run_of_one_lineage_are_set_aside` in [`log/tests/damage.rs`](../crates/murmuration/src/log/tests/damage.rs).

**Cost.** 16 bytes a segment.

**What was left.** Segments that earlier versions wrote have no link. See [903](903-segments-with-no-link.md).
