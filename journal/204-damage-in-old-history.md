# 204. One bad bit in old history ended a lone host's world

**How it showed.** A bit flipped in the oldest segment. The peer stopped when a reader got there, and never started again. The advice was to join through a contact, and a lone host has none (real daemons, 5 of 5).

**Cause.** Any damage was fatal, though a start needs only the log from its last checkpoint. So was a failed read for a reader or another peer.

**Fix.** Damage that has a sound checkpoint after it is cut off, at a start or when a read meets it. The segments before that checkpoint are renamed to `*.aside`, oldest first, and readers get one `lost` gap. Bytes that seem damaged or torn are read a second time first. A failed read ends only its stream, and another peer's request goes unanswered: a first cure answered "missing", on which the asker may skip. Damage after the last checkpoint still stops the peer, and changes nothing.

**Tests.** `a_friend_skips_nothing_because_its_witness_failed_to_read_old_history`, `log/tests/damage.rs`, and `scripts/disk-faults/faults.py old-bit-at-a-start old-bit-under-a-reader history-read-error`.

**Cost.** The gap also covers sound history before the damage, since the log has no holes with events in them. [Entry 419](419-damage-among-empty-rounds.md) spares it where the damage took no event. Files that are set aside do not count toward the retention, and only a person deletes them.
