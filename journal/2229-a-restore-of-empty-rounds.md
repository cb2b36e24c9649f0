# A restore that loses only empty rounds stops a client's clock

**Found by** an independent model that tested the fixes of clients.

**How it showed.** A page with `heedTime` said `live` at the time 60,900, while the member's was 36,900.

**The cause.** The client's place stands, and a head that is behind looks like a gateway that is.

**The fix.** **None yet.** The client is told `given_up` once an event comes with an earlier time, so no event gets a wrong one.

**The test** is `known_issue_a_restore_that_loses_only_empty_rounds_stops_a_clients_clock`, in `crates/client/tests/stories`.
