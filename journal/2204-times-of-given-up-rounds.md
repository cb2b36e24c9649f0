# A client kept the time of given-up rounds

**Found by** an independent model that tested clients, gateways and topics, and an independent model that checked a recorded load against the promises.

**How it showed.** A recovery gave up only empty rounds. An event then had the time 30,507 at the member and 56,100 in the page, whose game fired a timer on the wrong side of a move.

**The cause.** The cursor raised each event's time to the highest that it had seen.

**The fix.** An event has its own time. A reader that acts on the time is told `given_up`, and a session always is one. Any other reader goes on, and a `time` item takes it back first.

**The test** is `a_game_that_acts_on_the_time_is_told_of_given_up_empty_rounds_before_any_event_follows`, in `crates/client/tests/stories`.

**Why not end every client?** A client gets `time` items unasked, and a member's reader only if it asks. Nearly every recovery gives up empty rounds, so that would end all clients whose places stand. `heedTime` is the client's way of asking.

**A failed cure.** For a while the client lowered its highest round whenever it was live. It then missed the branch, having been live at the holding host just before the recovery.
