# A retry's receipt had another place

**Found by** an independent model that checked a recorded load against the promises.

**How it showed.** The first receipt had the place `1@0:444522213`, and the retry's had `1@0`.

**The cause.** The ledger keeps no checksum with a key.

**The fix.** A client remembers the receipts of its own events that it has read.

**The test** is `a_retry_gets_the_first_calls_receipt`, in `crates/client/tests/stories`.

**Still open.** A later visit that begins after the event gets the place without its checksum. The test is `known_issue_a_retry_at_a_later_visit_gets_a_place_with_no_checksum`.
So does a member whose log lacks the event, as `known_issue_the_retry_of_an_event_that_the_log_lacks_gets_a_place_with_no_checksum` shows.
