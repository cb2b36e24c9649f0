# A retry's receipt had another place

**Found by** an independent model that checked a recorded load against the promises.

**How it showed.** The first receipt had the place `1@0:444522213`, and the retry's had `1@0`.

**The cause.** The ledger keeps no checksum with a key.

**The fix.** A client remembers the receipts of its own events that it has read.

**The test** is `a_retry_gets_the_first_calls_receipt`, in `crates/client/tests/stories`.

**A later visit, and a member whose log lacks the event,** still got no checksum. Ledger version 2 keeps that of each round with a keyed event, for a little over ten minutes, and members and clients both ask it.
One checksum for each key would have changed the log's format too. One for each round adds a computed 50 kB to a checkpoint at most, with rounds of 100 ms.
The tests are `a_retry_at_a_later_visit_gets_the_first_place` and `the_retry_of_an_event_that_the_log_lacks_gets_the_first_place`.

**Still open.** A member honours its last 1,024 keys for longer than it must. If its log has dropped such an event too, the place has no checksum: `known_issue_a_key_outlasts_the_checksum_of_its_receipt`.

Ledger version 1 keeps no checksums: `known_issue_in_ledger_version_1_a_retry_at_a_later_visit_gets_another_place`.
