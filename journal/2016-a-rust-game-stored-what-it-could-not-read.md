# A Rust game stored what it could not read

**Who found it.** An independent model that followed up suspected faults.

**How it showed.** A state with `#[serde(tag)]` was saved with no error, and failed at the next start. A timer that held infinity never fired.

**The cause.** Only the default state was ever loaded as a trial, and a timer was first parsed when it was due.

**The fix.** Such a state or timer is saved as CBOR. The first version refused them early, which left plain serde types unusable. Postcard stays wherever it serves, since it is compact and earlier snapshots have it. Bytes that lack a field can load as another value, so the state's type is probed, by raising the bytes of an all-zero sample one at a time. `serde-reflection` was read and not used, since it follows an enum's first variant without end if that is recursive. The session also goes on from the bytes of each snapshot, and saves and loads around a migration, so that all copies drop a skipped field at the same position. That costs two loads and one clone for each snapshot, and one parse for each timer.

**Tests.** `a_state_that_postcard_cannot_read_back_is_saved_all_the_same`, `a_timer_that_holds_infinity_fires` and `a_migration_sees_and_leaves_only_what_is_saved`.

**Replaced.** The probe missed types, and [2604](2604-a-snapshot-that-changed-a-rust-state.md) has what took its place.
