# A gateway that was only behind ended a client

**Found by** an independent model that tested the fixes of clients.

**How it showed.** A page visited a friend who had quit early, ended with `unknown_history`, and erased its stored link with all its gateways. An open page ended likewise at a gateway that was catching up.

**The cause.** The fix of [2208](2208-a-join-without-end.md) took any gateway that lacked the client's trustees for one of another history.

**The fix.** The gateway must go on for 8 s beyond the round of those trustees. A page keeps its gateways when it forgets the trustees.

**The test** is `a_new_client_outwaits_a_gateway_that_is_behind_its_link`, in `crates/client/tests/stories`.

**The cost.** After a restore to before its trustees, a returning page fails as `no_answer` until the world has passed their round, unless it is given a new link.
