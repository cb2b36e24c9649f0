# A client on a slow line never got past a burst

**Found by** an independent model that tested clients and the game layer.

**How it showed.** On a line of 400 kbit/s with two gateways, a page could not join a world whose recent rounds had a burst of 300 kB.

**The cause.** The client changed gateways after 0.8 s, and so started from the checkpoint again. Fetching that counted as progress, which reset its patience before it could double.

**The fix.** An object that it has had before leaves the patience as it is. The patience also doubles past 12.8 s while at least 4 kB come each second.

**The cost.** Two gateways that trickle can hold a client for longer, though for no longer at a time than they have held it so far.

**The test** is `a_client_gets_past_a_burst_that_takes_its_line_longer_than_its_patience`, in `crates/client/tests/stories`.
