# A client gave up while another daemon had its port

**Found by** an independent model that tested the API and the packages. Streams and calls ended with `unauthorized`.

**The cause.** A killed daemon leaves its address in its folder, and a wrong proof from there was final.

**The fix.** A client of a folder counts that as `unreachable` while the folder still has its token.

**The test.** The tests of "a client of a folder" in `bindings/python/tests/test_client.py` and `bindings/node/test/client.test.ts`.
