# 8308. A host that quit took the only state with it

**Found by** an independent model that tested the product's guards. For history alone it was known ([5820](5820-leaps-under-faults.md)).

**How it showed.** A friend was live and seated with half of a snapshot of 20 MB. The host left and exited with 0. The world went on with the friend, whose game never loaded.

**Cause.** A leave looked only at the votes.

**Fix.** A server notes who has had a chunk of a snapshot, a module or earlier history in the last 3 s. In a world with no aggregators it also notes, for 8 s, who has fetched a checkpoint to start from. A peer that is told to leave first goes on as it was, until those have finished or a minute has passed (`lingering.rs`). If any is still fetching when it has left, it ends with `StillSending`, and the daemon exits with 1.

To wait in the core, with the flag `leaving` up, was rejected unbuilt. The others count such a peer out of their quorums, and it would have changed every seeded run. As it is, the core only takes notes.

**Tests.** `a_host_that_quits_first_lets_a_friend_fetch_the_only_state`, and `a_leaver_waits_a_bounded_time_and_only_for_those_who_had_begun`.

**Cost.** A leave can take a minute longer, and takes up to 3 s longer just after a download, or 8 s just after a newcomer has skipped. The peer still takes events meanwhile. The shipped unit now allows 90 s.

**What is left.** A leaver does not know whether others hold its state. So it says nothing if nobody is fetching, as when only a server with no game stays.

An independent model that tested this fix also found that a leaver forgets a friend whose line drops for 4 s in the middle of a fetch, and exits with 0. It cannot tell 3 s with no chunk from a fetch that has ended. Counting only the time in which it hears from that peer would cure it. The test is `known_issue_a_leaver_forgets_a_taker…`.
