# 2418. Lasting contacts have their minute, however they went

**The problem.** [1460](1460-lasting-contacts-that-have-left.md) cut the minute to 7 s where most lasting contacts had signed that they left, so that a story would meet its limit of 10 s. An independent model that reviewed the known bugs found that this traded safety for a test. A lasting contact leaves at every restart.

**Fix.** The shortcut is deleted, with the tracking of departures in a descent and its test.

**Test.** The third case of `a_ticket_works_while_one_peer_that_it_names_runs…` in [`old_tickets.rs`](../crates/core/tests/stories/old_tickets.rs) demanded the shortcut. It now demands that the holder has not skipped after 60 s, and has 10 s later. The other cases are unchanged.
`lasting_contacts_that_once_left…` in [`objections.rs`](../crates/core/tests/stories/objections.rs) shows what the shortcut cost: with it, a newcomer follows a made-up history while the lasting contacts are out of reach for half a minute.

**Cost.** The holder of an old ticket waits 60 s in place of 7, if the listed lasting contacts are gone for good.
