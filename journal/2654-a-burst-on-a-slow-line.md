# A client on a slow line never got past a burst

**Found by** an independent model that tested clients and the game layer.

**How it showed.** On a line of 400 kbit/s with two gateways, a page could not join a world whose recent rounds had a burst of 300 kB.

**The cause.** The client changed gateways after 0.8 s, and so started from the checkpoint again. Fetching that counted as progress, which reset its patience before it could double.

**The fix.** An object that it has had before leaves the patience as it is. That alone still took 16 to 38 s in Chromium. So while at least 4 kB come each second, the patience doubles without its usual limit, and begins at 12.8 s if a move would start the replay afresh.

**The cost.** A gateway that trickles at that rate can hold a client for 12.8 s, while its standby is new.

**The test** is `a_client_gets_past_a_burst_that_takes_its_line_longer_than_its_patience`, in `crates/client/tests/stories`.
