# A gateway with no game had no snapshot

**Found by** an independent model that tested clients, gateways and topics.

**How it showed.** Pages at such a gateway replayed the world from its beginning, and pages of a topic never joined.

**The cause.** A gateway offered only its own game's snapshots.

**The fix.** It fetches the newest sealed one, as a copy that does not speak for a game. A client also prefers a connected gateway that offers one.

**The test** is `a_gateway_with_no_game_serves_the_sealed_snapshot_and_holds_none_as_its_own`, in `crates/murmuration/tests/games`.

**A failed cure.** At first a client always left a gateway with no snapshot for one that offered any. A false offer then kept it from joining, so it now leaves each gateway once.

**The cost** is a download of each sealed snapshot, with a rest of three times its length.
