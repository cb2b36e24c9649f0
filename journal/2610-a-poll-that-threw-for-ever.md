# A program's own readers did not outlast its session's repair

**Found by** an independent model that tested a C# game on real peers. After the session had repaired its peer, every `Poll` threw `GivenUpException`. The model that fixed it found that `Poll` also lost its wake-ups there, and that `states()` ended with `stopped` in Python. Node.js shares that code.

**The cause.** A repair stops the peer and starts another. `Poll` subscribed to the new one at the place that had been given up, and `states()` followed only the old one.

**The fix.** The session says when it is repairing. Meanwhile neither reader reports the stop, and afterwards both turn to the new peer. Beside a session, `Poll` throws once and goes on after the last position that stands.
A first version lost that exception when a change of state was waiting too, which the test showed. Not throwing at all was rejected, since a program that also reads the events would keep some that the world has dropped. A stream in Python or Node.js still ends, since the program can open another.

**The tests.** `bindings/csharp/tests/Repairs.cs`, and `test_a_peers_states_go_on_when_its_session_repairs_it` in `bindings/python/tests/test_peer.py`.
