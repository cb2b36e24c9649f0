# A peer that was stopped during a repair ran on

**Found by** the model that fixed [2940](2940-a-repair-that-counted-as-a-stop.md), on real peers in Node.js. `await peer.stop()` resolved, and the peer then joined again and kept its port and folder. The end of an `await using` block threw `Stopped`.
Python and C# did the same. An independent model that tested the first fix also found that closing the session left the peer stopped for good, or its folder locked.

**The cause.** The calls went to the run that the session had already stopped, and the session then started the next, on a thread that nobody waited for.

**The first fix** had Node.js wait out the repair and stop again. That needs a session that drives itself. It would never end for a program that updates its session on the thread that stops the peer.

**The fix.** `Slot::end_peer` serves every package, and needs no update. It forbids further runs, and ends the newest that has begun. The repair's thread holds a lock from that check until its run is noted.
Closing a session first finishes its repair, so the peer runs on. The end of a block throws nothing. `leave` may still fail, since the world was not told.
The C library waits with a loop of its own, since `futures_executor` needs thread-local values, and a program may free its peer in `atexit`.

**The cost.** During a repair, `close` and `stop` wait for the disk.

**In Rust,** `Node::stop` did not know of the session, so a peer that was stopped during a repair started again at the next update.
A flag that the session checks would not do: the next run may have begun before the session has it, and `stop` would return while that run held the folder.
So each run now knows its next one, in `crates/murmuration/src/next_run.rs`. `stop` and `leave` forbid it, wait for it to begin and stop it, or are passed on to it. Neither call blocks.

**The tests.** "a peer stays stopped after…" in `bindings/node/test/peer.test.ts`, `LeaveDuringTheRepair` in `bindings/csharp/tests/Repairs.cs`, and the two with `during_its_repair` in `bindings/python/tests/test_peer.py`.
Rust has `a_peer_that_is_stopped_during_its_repair_stays_stopped` and `a_stop_frees_the_folder_although_the_repair_has_begun_the_next_run` in `crates/game/tests/sessions/faults.rs`.
