# 991. A seat that was left alone in a fork was never told

What [860](860-rounds-that-were-sealed-anew.md) left for seats that nobody calls. **Fixed for a seat that fetches the true rounds.** All of this is simulated.

**How it showed.** Nine seats went back to snapshots, and sealed 32 rounds anew. Eight were rechecking, delivered none of those, and took the true ones. The ninth delivered them.
It then took five true rounds on top, since the next term has the same anchor in both histories, and stayed `catching_up`. It took each server for a liar.

**Cause.** A seat named the rounds that it had sealed anew only to callers. With the eight back on the roster, nobody called it.

**Fix.** It also names them to a server whose round does not fit. The server answers as a caller would. The messages are the same.
Anyone could already ask for those rounds and answer, so a liar gains nothing.

**Test.** `a_seat_that_is_left_alone_in_a_fork_stops…` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs). It fails without the fix.

**Cost.** Up to 0.8 kB for each false round, from a seat that voted after a reboot.

**What is left.** The seat may deliver true rounds on top of its own before one fails to fit. A fork that keeps sealing fetches nothing, so it must still be called.
