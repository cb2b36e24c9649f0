# `tell` of a list undid its rule

**Found by** an independent model that tested the game layer. A legal move failed, and an auction's timer was undone after the bidder had paid.

**The cause.** The news was turned into stored containers, which `json` cannot write.

**The fix.** The encoder writes stored lists, sets and records, also as a move's arguments. Stored sets gained the methods that they lacked.

**The test.** The property test and `test_a_stored_set_has_every_method_of_a_set`, in `bindings/python/tests/test_state.py`.
