# 983. A snapshot that was not handed out hid the later ones

**Fixed.** No answer was wrong. Found by reading [1021](1021-a-snapshot-where-a-stretch-was-cut.md), and shown with real peers.

**How it showed.** A peer's newest snapshot was one that 1021 withholds. Its game got a `lost` gap through that very position, asked for a snapshot, and was told each time that there was none. Another peer held a later one, which was sealed.

**Cause.** A peer asks others only if it has no snapshot of its own that is late enough. The withheld one counted as such. The game could not play on to take another.

**Fix.** The peer looks again, for one after that position.

**Test.** `a_snapshot_that_is_not_handed_out_does_not_keep…` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs). It fails without the fix.

**Cost.** That call now takes as long as a search among the other peers.

**Attacks.** By reading only, and nothing was found. The search ends, since each step asks for a later position, and neither the disk nor a download that was begun earlier gives one before it.
The second look makes a seat of a world that bears no liar say that its game waits for a snapshot, as any call for a later one does.
