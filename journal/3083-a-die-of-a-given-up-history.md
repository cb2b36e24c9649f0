# 3083. In C#, a showdown kept the die of a history that was given up

**Found by** an independent model that tested the C interface, with real peers.

**How it showed.** A program had both a session and a showdown of its own. A recovery gave up its bid, and the session repaired the peer. The showdown then ended with a die of 148, while another player saw that nobody had revealed.

**Cause.** The poll turned to the repaired peer, but kept the open showdowns' calls to the old one, which had answered early.

**Fix.** Each open showdown is called again whenever the stream goes on after a repair or a recovery. One whose opening was given up is refused with `given_up`.

**Test.** [`Repairs.cs`](../bindings/csharp/tests/Repairs.cs) has one showdown of each kind.
