# 320. A cached "missing" made a member skip a retained event

**How it showed.** In a simulated world of three, a returning member reported a `lost` gap for an event that its honest lasting contact still had.

**The cause.** A follower asked that contact for a round before it was sealed, and kept asking. The server kept the empty read for 10 s, and answered the member from it.
A witness's word that it lacks a round is what lets a peer skip. The search of the rule for trust takes that word to be true, so it could not find this.

**The fix.** An empty read is never used for a later request. A server also stays silent about a round that lies before its newest checkpoint and has yet to reach its disk. That second case was found by reading, and has no test.

**The test.** `a_liar_cannot_make_a_member_skip_events_by_asking_for_its_rounds_ahead_of_time`, `a_liar_cannot_have_a_server_say_that_it_lacks_a_round_that_it_has` in [`stories/sources.rs`](../crates/core/tests/stories/sources.rs).

**The cost.** Each request for something that is missing reads the log's index again, and is charged as a read.
