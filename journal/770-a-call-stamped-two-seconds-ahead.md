# 770. A queue made a publisher stamp its calls two seconds ahead

**How it showed.** `stampede` with 60 stampeders, simulated, seed 1: 40 calls took 4.5 s. The other nine seeds from 0 had none.

**Cause.** The publisher had given up the hubs, so it stamped ahead by the time that gossip needs. It works that out from its own links' delays, and in the stampede those grew to 1.6 s for a moment.
With the lead for a far peer on top, it stamped round 193 in round 172. Two seconds of the deadline were gone before the round ended, and it could stamp nothing else until then.

**A wrong guess.** That a stale round trip to a hub was to blame. A bound on that changed no run.

**Fix.** The two leads together are at most 12 rounds, or 1.2 s where rounds are shorter than 100 ms. None of the ten seeds then hangs a call, and eight of them run as before.

**Cost.** If gossip truly needs longer, such a parcel may miss its round, and is stamped again or refused. That was not measured.

**Test.** `honest_publishers_that_swamp_the_world_are_not_suspended`, in the lab's `cheat/tests.rs`, failed without the fix when it was made. That depends on its seed.
`a_queue_that_makes_all_paths_look_long…` in [`ingress.rs`](../crates/core/src/gossip/ingress.rs) does not, but pins only the bound on the first lead.
