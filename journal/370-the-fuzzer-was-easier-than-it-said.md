# 370. The fuzzer was easier than it said

**How it showed.** The guarantees said that it excuses nothing within the bound. But one accepted call in a minute counted as recovered, so it could not see a publisher that was nearly shut out. It did not judge the 40 rounds. Empty disks alone earned an excuse.

**Fix.** Every peer must now have five calls accepted in a row. Empty disks excuse nothing. A world with every seat running and enough logs must go on. The command fails a seed in which a healthy peer waited over 40 rounds for an event or an answer.
An old disk stops counting toward progress only once it says that it is a copy.

**Open.** 16 of 1,200 simulated worlds with old disks, empty disks or power losses recovered but were late, nearly all by hung calls. Later, 29 such seeds were looked at, from all families but recoveries.
Two had late deliveries, both with rounds of 20 ms, whose deadline is 0.8 s. The groups go by each run's faults, and only the seeds that are named were traced.

| Group | Seeds | What happens |
|---|---|---|
| Seats restart or leave, and too few that remember are left | 891942, 5600082, 700169, 700241 | The world holds, as [the terms](../docs/guarantees.md#when-the-world-halts) allow, or waits 15 rounds to be sure that it must use old votes. Stamped calls wait for it. The checker's health knows nothing of this |
| Other traffic fills a publisher's line | | As in [392](392-calls-that-hang.md) |
| Rounds of 20 ms on slow lines | 5720039 | Queues alone take much of the deadline. There two peers on 1.6 Mbit/s got all their traffic 157 ms late, lost much of it, and replayed slowly |
| Round trips of up to 560 ms, with 4 to 5% loss | 5600185, 5860132 | Not traced further |

With the fixes of [495](495-live-and-then-holding.md) and [542](542-more-load-than-the-uplinks-carry.md), five of these seven seeds are still late: all but 891942 and 5860132.

The sweeps in the tests do not fail on that, and `known_issue_some_random_worlds_recover_but_miss_deadlines_on_the_way` shows it.

Seed 2000101, with no lasting contacts, was once called stuck: two of a newcomer's three contacts were liars that had forked themselves and stopped. The fuzzer took those to be running.
They now count as off, since the newcomer hears just the same from them. It must still join once it is given the third alone.

It still chooses lasting contacts with hindsight, and has no tickets. [simulator.md](../docs/lab.md#the-fuzzer) now says so.

**Cost.** Five times as many calls in the calm, and a second pass of the checker.
