# A snapshot changed a Rust game's state, or ended its session

**Found by** an independent model that tested Rust games on a real peer. With `skip_serializing_if` or `skip_deserializing`, the first snapshot turned a health of 100 into 4. An address or a `u128` in a tagged enum ended the session there. Moves and timers reached their rules with `None` for `Some(None)` or for an infinity.

**The cause.** Any bytes that loaded were taken to be right, and CBOR was not tried at all. The probe of [2016](2016-a-rust-game-stored-what-it-could-not-read.md) saw only some of a type's values.

**The fix.** Each value is written in the first encoding whose bytes load with the same fingerprint, which is a hash of all that the value tells serde. The probe is gone. RON comes last, since it has every kind of value. What even RON does not give back is dropped by the type itself, and is accepted. A move must be JSON, so `play` refuses any other.
Serde cannot load a `u128` in a tagged enum from anything. Failing the rule that stores one would take a save for each rule. So the session reports `Unsaved` and goes on, and a patch can migrate that state.

| Not chosen | Why |
|---|---|
| Saving again and comparing the bytes | `Some(None)` and `None` have the same JSON, and shifted fields can have the same postcard |
| Comparing trees of values | They take many times the state's memory, and the order of a move's `HashSet` would count |

**The cost,** which was not timed: two walks of the value for each snapshot, timer and move, and one parse for each move.

**Still open.** A snapshot that 427adc4f wrote from such a type lacks the information, and loads as it did there. The expected failure is `known_issue_a_skipped_field_that_release_427adc4f_saved_loads_as_it_was` in `crates/rules/tests/rules/patches.rs`. Two variants of an untagged enum that hold the same data cannot be told apart.

**The tests.** The last five in `crates/game/tests/sessions/states.rs`, at commit 01a52e50.
