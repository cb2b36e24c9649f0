# 261. A status paired one round with the council of another

**How it showed.** A real daemon in a replay said round 0 with seven seats. A live one in a quiet world did the like.

**The cause.** The round came from what was synced, and the council, members, history and checkpoint from the ledger, which is ahead.

**The fix.** The peer keeps those figures for each round that is not yet synced. Our first cure left the council out while the two were far apart, which missed the live case.

**The test.** `every_status_of_one_round…` in [`stories/seating.rs`](../crates/core/tests/stories/seating.rs).

**The cost.** A small record for each unsynced round.
