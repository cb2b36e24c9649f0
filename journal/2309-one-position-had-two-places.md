# A true place was called given up

**Found by** an independent model that followed up suspected faults, on real daemons.

**How it showed.** A reader saved the place of a newcomer that had skipped to the last position. 1,024 checkpoints later, another peer answered it with `given_up`.

**Cause.** The newcomer handed out a checksum of its checkpoint, which others knew only while their ledgers named that checkpoint.

**Fix.** It now hands out the block's own checksum, which its checkpoint carries. For places that were saved earlier, a peer also compares with the first checkpoint that its log has at that position.

**Test.** `a_newcomer_that_has_skipped_to_a_position_gives_it_the_same_place_as_the_others`.
