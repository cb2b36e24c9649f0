# A Rust game stored what it could not read

**Who found it.** An independent model that followed up suspected faults.

**How it showed.** A state with `#[serde(tag)]` was saved with no error, and failed at the next start. A timer that held infinity never fired.

**The cause.** Only the default state was ever loaded as a trial, and a timer was first parsed when it was due.

**The fix.** A session probes the state's type when it opens, by raising the bytes of an all-zero sample one at a time. `serde-reflection` was read and not used, since it follows an enum's first variant without end if that is recursive. The session also goes on from the bytes of each snapshot, and saves and loads around a migration, so that all copies drop a skipped field at the same position. That costs one load and one clone for each snapshot. A timer is parsed when it is set, and fails its rule.

**Tests.** `a_type_that_could_be_saved_and_not_loaded_is_refused_when_the_session_opens`, `a_rule_whose_timer_could_never_fire_is_undone` and `a_migration_sees_and_leaves_only_what_is_saved`.
