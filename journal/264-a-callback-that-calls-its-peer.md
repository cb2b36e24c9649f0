# 264. A Python callback that called its peer hung every call

**How it showed.** A showdown's `add_done_callback` called `peer.players()`, and no call returned again.

**The cause.** Callbacks ran on the one thread that settles all calls.

**The fix.** The result is passed on by a thread of its own. No other call hands out the bridge's own future.

**The test.** `test_a_showdowns_callback_may_call_its_peer` in [`test_game.py`](../bindings/python/tests/test_game.py).

**The cost.** A short-lived thread for each showdown.
