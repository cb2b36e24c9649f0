# A suspect said `catching_up` for ever

**Found by** an independent model that tested small worlds, on real daemons.

**How it showed.** A peer came back to a world with no quorum. It said that it was replaying, 0 rounds behind, and named nobody who was needed.

**Cause.** A suspect counts as behind until a sealed round clears it.

**Fix.** The status says `catching_up` only while another peer is ahead, or the head has lately moved.

**Test.** `roll_calls::a_suspect_that_returns_to_a_world_with_no_quorum_says_who_is_needed`.
