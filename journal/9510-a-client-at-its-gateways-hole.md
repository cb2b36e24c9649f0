# 9510. A client never got across a hole in its gateway's log

**Found by** an independent model that tested joining ([8702](8702-games-and-clients-that-wait-for-good.md)).

**Cause.** A gateway names only its oldest checkpoint. The client took all later ones to be there, chose one in the hole, left the gateway for lacking it, came back and chose the same.

**Fix.** Once no other gateway is left to ask, a denial moves the client on to the next checkpoint, on the same connection (`client/holes.rs`). Both kinds of reader choose by that one rule. The wire is unchanged.

**Tests.** `a_client_gets_a_gap_at_a_hole_in_the_middle_of_its_gateways_log`, and the same for topics.

**Cost.** One round trip for each checkpoint in the hole.
