# 248. A peer confirmed an event that it knew to be given up

**How it showed.** A real peer that was `diverged` answered a retry with a receipt, and a look-up with `delivered`, past the last position that stood. `snapshot()` gave the state there too.

**The cause.** Each of those answers came from what was stored, and asked nothing about recoveries.

**The fix.** One check in [`peer/keys.rs`](../crates/core/src/peer/keys.rs) passes every receipt, also one that waited for the disk, and turns it into `unknown` unless it is known to stand.
Such a peer denies no key either: the history that stands can hold a call that its own log lacks. `snapshot()` gives the newest that stands.

Our first cure only dropped a given-up snapshot from the answer, so the peer gave none although it had an older one.

**The test.** `a_peer_that_knows…` in [`games/keys.rs`](../crates/murmuration/tests/games/keys.rs), `an_overruled_peer_does_not_deny…` in [`stories/histories.rs`](../crates/core/tests/stories/histories.rs), and `a_state_that_was_given_up…` in [`games/snapshots.rs`](../crates/murmuration/tests/games/snapshots.rs).

**The cost.** A diverged peer answers 504 where it answered 503, unless the call has no key or says that its key is new. The HTTP clients repeat such a call until their timeout.
