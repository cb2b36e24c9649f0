# 680. A burst stalls a small world whose votes nearly fill its uplinks

**Open.**

**How it shows.** Simulated, with 300 calls of 500 bytes a second for 20 s, on three seeds each: 16 peers on 1 Mbit/s, and 30 on 2 Mbit/s. Hundreds of calls hang, the world stops for many seconds,
and some deliveries are late. No answer is wrong. Both worlds take ten small events a second with no hung call.

**Cause.** Votes and heartbeats alone take 60 to 70% of these lines. A publisher learns that the world is full only from the stream, a few rounds after all have begun. What they have stamped by then
reaches the seats unevenly, so the rounds are contested, and further attempts cost more than the lines have left. When the world is quiet again, the next burst is admitted.

**Tried.** [542](542-more-load-than-the-uplinks-carry.md) lowers the capacity of such a world to 5 kB/s. Even at 3 kB/s, 83 to 577 calls hung, with stops of 6 to 7 s. Before 542 the world of 16 stood still for all 20 s.
Refusing calls while the next round is 7 rounds old left 256 to 557. A cure needs cheaper votes, such as a few hubs for a small council on slow lines.

**Test.** `known_issue_a_burst_stalls_a_world_whose_votes_nearly_fill_its_uplinks`, in the lab's `deadline.rs`.
