# Calls to a stopped peer gave other codes

**Found by** an independent model that tested the API and the packages. After a leave, `suspend` said `holding` and `call_roll` said `unknown`.

**The cause.** Their answers for a missing driver were fixed, and their errors had no case for a stop.

**The fix.** Each has one now, as do bans, recoveries and changes of the settings.

**The test.** `test_every_call_to_a_peer_that_has_left_says_so` in `bindings/python/tests/test_peer.py`.
