# A stranger who kept reconnecting starved a gateway's clients

**Found by** an independent model that tested gateways on real sockets.

**How it showed.** Somebody with no link opened and closed WebSockets for 10 s. A page got nothing then, or for long afterwards.

**The cause.** Each challenge was charged to the clients' budget, whose debt has no floor.

**The fix.** Once 32 connections in 2 s have ended without showing a link, their addresses get no challenge for the rest of that time.

**The test** is `a_stranger_who_connects_again_and_again_delays_no_client`, in `crates/client/tests/stories`.

A floor on the debt would have broken the upload limit instead.

**The cost.** Such a stranger keeps newcomers from its own address out, as behind a shared proxy.
