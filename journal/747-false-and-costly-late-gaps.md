# 747. A late event was reported twice or falsely, and strangers had thousands checked at once

Three faults of [700](700-a-late-event-with-no-gap.md), each shown by a story in [`stories/late.rs`](../crates/core/tests/stories/late.rs).

| What happened | Cause | Fix |
|---|---|---|
| A late event was reported again when a copy came after 48 rounds | The names of those reported left memory with their round | The last 1,024 are kept |
| A copy of a delivered event was reported as late | A read that failed was taken for a round that had left the log | Its parcels are dropped, like lost packets |
| 64 strangers had 4,096 signatures checked after one read. The bound was 16,384, which is over a second of work | A read served every sender's parcels of that round, and keys cost nothing | It serves only the sender whose turn it is, so 64 parcels |

**Cost.** Late parcels of one old round from several senders take a read each.

**What stays.** A stranger can sign a late parcel for a vacant slot, and have it reported: it looks like an evicted publisher's. It could do the same by joining.
A copy that comes after a restart, or after 1,024 other late parcels, is reported again.
