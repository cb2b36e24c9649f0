# A Rust game's snapshot gave one player's gold to another

**Found by** an independent model that tested the fix of [2604](2604-a-snapshot-that-changed-a-rust-state.md) on real peers. With `skip_deserializing`, purses of 100 and 0 became 0 and 100.

**The cause.** The fingerprint ignores the order of a sequence, for the sake of `HashSet`, so this misreading passed.

**The fix.** If postcard leaves bytes unread, its value must equal in order what RON gives. Refusing all such bytes would change the snapshots of a state whose last field is never read. Letting order count would have refused a move with a `HashSet`.

**The test.** `a_snapshot_does_not_change_a_state_that_postcard_would_misread` in `crates/game/tests/sessions/states.rs`.
