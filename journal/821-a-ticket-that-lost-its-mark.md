# 821. A ticket lost its mark on the way to a running peer

A hole in the fix of [730](730-a-ticket-that-outlives-its-issuer.md). **Fixed.**

**How it showed.** On real daemons a newcomer waited with the ticket of a host that had left. It was given a guest's ticket with `murmuration roots --ticket`. That guest had left too, and a third friend played on.
The newcomer still held with `lasting_contacts_silent` after 15 s.

**Cause.** The command sends the ticket's parts as JSON, which left out the mark.

**Fix.** `POST /v1/roots` has a field `mark`. In the same run the newcomer was then live.

**Test.** `the_roots_of_a_ticket_keep_its_mark_as_json` in [`daemon/friends.rs`](../crates/cli/tests/daemon/friends.rs).

**Cost.** A daemon of an earlier version refuses the new command's ticket, since it does not know the field.
