# A join ended with `given_up`, although nothing was read

**Found by** an independent model that ran clients through recoveries. `Client.join` from `"snapshot"` or `"recent"` was rejected if a recovery fell during it.

**The cause.** A client that catches up queues items for the game, and its place moves with them. It judged a recovery by that place, although the game had given none and had read nothing.

**The fix.** A client whose start names no place drops its queue and starts again, until it is first live or the game has read anything.
After that it ends as before, since a live client gives receipts even to a game that never reads.

**The test** is `a_client_that_has_handed_out_nothing_starts_again_if_a_recovery_falls_during_its_join`, in `crates/client/tests/stories/recoveries.rs`.

**A lead, not traced.** On full cores, an independent model that tested this saw a client of the whole stream take 45 to 73 s to be live again after recoveries, in five runs of six, with and without the fix. A gateway had told it that it had sent too much.
