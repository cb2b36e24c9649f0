# 9101. Several proofs in one pairing, and nothing checked twice

**The problem.** Proofs took 32 to 36% of [a starved peer's](9100-a-starved-peer-is-a-leaf.md) main thread, whether it followed the world or replayed. One that replayed also checked again the proofs and parcels that gossip had brought.

**The change.** A peer that is short of time already puts certificates off until its tick. If it is starved, it now checks up to twelve of those proofs in one equation, each raised to a 128-bit weight from a hash of them all. A replay in a large world does the same for the rounds that have come.
If the equation fails, each proof is checked by itself as before, and its sender is banned or blamed. So the longer a peer's backlog, the less each round costs. A replay also takes a proof or a parcel that the open round already holds as checked, and fetches no round that it has whole.

These are the least times of `print_how_long_signatures_take`, on an AMD EPYC, in µs for each proof. A fast proof has two messages.

| Checked together | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| One message | 765 | 652 | 509 | 425 |
| Two messages | 961 | 913 | 766 | 690 |

The simulator charges the same proportions. In real starved peers, which had two to five proofs in a tick, the proofs' share fell to 28%. That is a modest gain, and by itself it did not show in the p99.

**Considered.**

- Adding the signatures with no weights would be quicker, and does show that every round was signed. But two errors could cancel, and the peer would then store and serve proofs that fail alone.
- A later proof cannot stand for earlier ones. Its anchor covers only rounds that were applied before its council was known.
- Weights of 64 bits would have to be secret, and the notary has no secret.

**Tests.** `sums_hold_together_only_if_each_does_even_where_their_errors_cancel`, `proofs_that_are_checked_together_cost_less_and_hide_no_false_one` and `what_is_known_is_not_checked_again_and_vouches_for_nothing_else`.
