# 2701. A retry doubled at a peer that started with no log in an outage

**Found by** an independent model that tested the fix of [2518](2518-keys-before-the-given-checkpoint.md), on real daemons.

**How it showed.** A key was retried every second, got 504 for ten minutes, and then made a second event.

**Cause.** A key was doubted only if the peer was blind at the time of a call. This peer had no ledger yet, and when it got one, the blindness was already over.

**Fix.** The peer notes when it first failed to settle a key, also while a call with it is in flight, and judges the key as of that time.

**Other design.** To doubt every key that was tried before a skip would hold up new keys at each start after a long absence.

**Cost.** Such keys take memory for up to eleven minutes after their last call. No more than 131,072 are noted.

**Test.** `keys::nor_does_one_at_a_peer_that_starts_in_that_cut`.
