# 8601. Timers missed a recovery

**Found by** two independent models, which tested the game layer and the owner's tools.

**How it showed.** With no event between a recovery and a timer:

- The first bid in a later auction voided that auction.
- An auction that was open at the recovery had a result, with another winner.
- An auction that opened again had the ID of the discarded one, so the old, public bid replaced a new one.
- A timer's discarded draw came again with the same numbers.

**Cause.** A replica knew only the history of its last event, and a showdown's ID named none.

**Fix.** From ABI 2 on a replica [enters each history](8600-a-recovery-names-its-time.md) before any later timer or event. That closes the showdowns that are open, and deals the wishes of open draws again, since their shares may have been published. A later showdown's ID is hashed with its history.

**Tests.** The first six of `crates/game/src/tests/recoveries.rs`, and `a_page_of_one_topic_or_of_all_learns_when_a_recovery_was`. The seeded tests' replays and shadow games are now given the recoveries.
