# A restore that loses only empty rounds stops a client's clock

**Found by** an independent model that tested the fixes of clients.

**How it showed.** A page with `heedTime` said `live` at the time 60,900, while the member's was 36,900.

**The cause.** The client's place stands, and a head that is behind looks like a gateway that is.

**The fix.** A client that heeds the time keeps up to 4,096 of the rounds that it has proved, with four bytes of each chain. Another chain for one of them proves another run, and it ends with `given_up`. It says `holding` while its gateways are before its time.
A time limit was not used, since it would tell a client at a lagging gateway that true rounds were given up.

**The test** is `a_restore_that_loses_only_empty_rounds_does_not_stop_a_clients_clock_untold`, in `crates/client/tests/stories`.
