# A Rust game's trial of postcard overflowed the stack

**Found by** an independent model that tested the fix of [2604](2604-a-snapshot-that-changed-a-rust-state.md) on real peers. A recursive item with `skip_serializing_if`, followed by a large map, ended the program at each snapshot.

**The cause.** Postcard read the map as nested items, and has no limit on depth.

**The fix.** Postcard is not tried on a value that has skipped a field.

**The same with no report.** Serde reports no skip for `skip_serializing`, `skip_deserializing` or a tuple's field. So the trial now reads at most twice as many levels as the value has written, and 128 more. Beyond that the next encoding is tried.
A fixed limit would have changed the bytes of a deep state that was right. A limit on the stack's bytes would differ between builds, which would then write different snapshots.

**The tests.** `a_state_that_postcard_would_read_as_endlessly_nested_is_saved` and `a_recursive_state_with_a_field_that_is_never_written_is_saved` in `crates/game/tests/sessions/states.rs`, and `a_deep_state_stays_in_postcard`.
