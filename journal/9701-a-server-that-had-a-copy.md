# 9701. A test whose server already had the snapshot

`a_server_with_no_game_activates_a_stored_game…` failed in one run of the gate, and in 5 of 24 copies side by side. An activation that it expected to be refused was taken.

**The cause.** The test takes it that only the players hold the snapshot. In the two failures that we inspected, the server had fetched a copy before they went, and its game began with the right state. We did not trace what made it fetch.

**The cure.** The test then checks that state and sets up again, until it has seen both refusals. All of 24 copies passed. A first try restarted the server without its snapshots, and no copy finished within the 30 s that we allowed.
