# 346. Voters without the host spoiled its directory

**How it showed.** A host that named only its friends as voters got an error about following, and the same at every later start, whatever voters it named then.

**The cause.** The world's file was written before anything checked that its founder could vote.

**The fix.** Hosting refuses such a world, says to name the host too, and leaves no file.

**The test.** `a_host_that_leaves_itself_out_of_the_voters_is_refused_and_can_try_again` in [`tickets.rs`](../crates/murmuration/tests/tickets.rs).

**The cost.** None.
