# 416. A `with` block ended in an error if the peer could not hand over its seat

**How it showed.** A Python test that runs one peer of two in a `with` block failed at the block's end.

**The cause.** `leave` had begun to say when the world still needs the peer. `with` and `await using` call it, so a program that quit after its friend had crashed got an error in place of its own outcome.

**The fix.** The end of a block logs a warning. `leave` itself still raises the error.

**The tests.** `test_a_restarted_peer_that_cannot_publish…` in Python, and its twin in Node.js.

**The cost.** None.
