# A Node.js peer that was stopped during a repair ran on

**Found by** the model that fixed [2940](2940-a-repair-that-counted-as-a-stop.md), on real peers. `await peer.stop()` resolved, and the peer then joined again and kept its port and folder. The end of an `await using` block threw `Stopped`.

**The cause.** Both calls went to the run that the session had already stopped, and the session then started the next.

**The fix.** `stop` waits out the repair and stops the new run too. Disposal does the same, and throws nothing. `leave` still rejects then, since the world was not told.
The wait is in the Node.js package, whose session drives itself. In the bridge it would never end for a program that updates its session on the thread that stops the peer.

**The tests.** "a peer stays stopped after…" in `bindings/node/test/peer.test.ts`.
