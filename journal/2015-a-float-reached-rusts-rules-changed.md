# A float reached Rust's rules changed

**Who found it.** An independent model that tested the game layer.

**How it showed.** Of 1,000 moves that quoted a price, 796 were taken in one build and all in another.

**The cause.** `serde_json` parses floats exactly only with a feature that any dependency can turn on.

**The fix.** The crate turns it on. A world with such moves replays differently than it did.

**Tests.** `any_float_reaches_the_rules_exactly_and_a_restart_changes_no_state`.
