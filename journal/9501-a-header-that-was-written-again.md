# 9501. A header that was written again could tear

**Found by** a model that read the log's code ([6860](6860-three-stuck-seeds-and-a-second-reader.md)).

**Cause.** At a log's first round that ended early, the last segment's header was rewritten in place to say format 11. A power cut that tore that sector left a segment with synced events and no header, and the log was refused.

**Fix.** That round begins a new segment. A torn header with nothing after it is what any crash may leave, and a start drops it.

**Test.** `no_byte_that_was_synced_changes_as_a_log_turns_terse`.

**Cost.** One more file and sync in a log's life.

**What is left.** A flipped bit in events that no other disk has still takes a backup. A frame's CRC-32 could locate one flipped bit, but would also "mend" one in about 8,000 frames of 64 KiB that have wider damage. That trades a refusal for a wrong event, so it was not built.
