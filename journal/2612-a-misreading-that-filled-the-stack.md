# A Rust game's trial of postcard overflowed the stack

**Found by** an independent model that tested the fix of [2604](2604-a-snapshot-that-changed-a-rust-state.md) on real peers. A recursive item with `skip_serializing_if`, followed by a large map, ended the program at each snapshot.

**The cause.** Postcard read the map as nested items, and has no limit on depth.

**The fix.** Postcard is not tried on a value that has skipped a field.

**Still open.** Serde reports no skip for `skip_serializing`, `skip_deserializing` or a tuple's field. A recursive type with those can still be misread that deeply, as `known_issue_a_recursive_state_with_a_field_that_is_never_written_is_saved` shows.

**The test.** `a_state_that_postcard_would_read_as_endlessly_nested_is_saved` in `crates/game/tests/sessions/states.rs`.
