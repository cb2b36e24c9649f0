# 1483. Clients' events overload members on busy machines

**The problem.** 3,000 real clients on 1,000 real peers failed twice, on machines that were 68% busy: [the benchmarks](6601-benchmarks-of-many-commits.md#on-a-thousand-real-peers) have the figures. No stream was wrong. Rounds were sealed nearly in time, but calls were refused or waited for seconds.

The guesses were that the crowd piled onto a few gateways, or onto hubs and weak lines. The simulator needs neither. These runs have 80 members and 2,000 events a second, for 12 s with seed 1. No shipped client ran in them, so no event was sent twice.

| Machines' costs | Clients' part of the events | Accepted | Never refused | p50 | p99 |
|---|---|---|---|---|---|
| The defaults | About 60% | 100% | 100% | 600 | 829 |
| Those of `busy-machines` | None | 100% | 100% | 786 | 1,408 |
| The same | About 60% | 100% | 96% | 1,377 | 3,519 |
| The same, with eight modelled readers | 90% | 86% | 64% | 2,955 | 7,041 |

The third row takes 34% more processor time than the second. The last looks like the real run, which accepted 83% and never refused 73%. So the likely cause is processor time: each client's event has a second signature, and twice the bytes.
The real runs' histories were not kept, so that is not proved. The last row is the test `known_issue_clients_events_overload_members_whose_machines_are_busy`.

One thing must have made it worse. A client sent its open events to its other gateway after 1.5 s, and the real clients' median was 1.9 s. So most events were carried twice, just when the world had no room.
It now waits 3 s. That is what a gateway which drops events costs a call, and one that dies is still left within 2 s. The gain was not measured.

**Not built.** Members could check clients' signatures on another thread, which helps only where a core is free. Or a sample of the seats could check each, which would end the promise that every member does.
