# A batch that was given up landed after `never`

**Found by** an independent model that tested clients and connectors. After 8 s of loss, a purchase that was looked up as `never` was delivered after its replacement.

**The cause.** The system went on sending a closed connection's bytes, and the daemon dated a call by its arrival.

**The fix.** The clients reset such a connection. A proxy could still hold the request, so a nonce also says when it was given, and a signed call dates from then. A call with a bare token has no such date.

**The test.** `test_a_request_that_is_delayed_on_its_way_undoes_no_later_answer` in `bindings/python/tests/test_client.py`, and the tests of a reset there and in `bindings/node/test/client.test.ts`.
