# 844. A crowd of newcomers at one server

**Open.** No answer is wrong. All runs are simulated.

**Calls hang.** In the fuzzer's seed 5091021, 273 newcomers join a lone seat at once, and 13 calls hang. The founder seals up to the end of its term, and is the only peer that has those rounds.
All others stood at round 169 for some ten seconds while they asked it for them. The next council is drawn from those others, so the world stood too. It is what is left of [610](610-a-large-world-that-does-not-recover.md).

**A join is slow.** In `shrink` at 30 peers, a newcomer arrives every 0.7 s at the one member that is left. On seed 2, one took 1.1 s to connect, 1 s to fetch the roster, and then waited over 3 s for its first piece of history.
Its first event came after 5.9 s, where the scenario allows 5. The other seeds from 0 to 15 pass.

**Events are late too.** Of seeds 42 to 141, eight fail, the same ones before and after the fixes of `murmuration/9`. Two have only a slow join, and one has 10 hung calls. In five the joins take 10 to 19 s, and four of those have 5 to 142 late deliveries.
There the member that is left has an uplink of 1 Mbit/s, and it alone can send each newcomer the history and every new event. At `b5b0f19`, seed 126 also ended before 73 deliveries had come.
This was found when the search for a slow join met such a seed. That test now names its seeds, and the late events have their own.

**Traced.** The first case passed by chance for a while, and then had 6 hung calls. The founder has 145 links, and its measured rate falls from 400 kB/s to the least, 50. Its heartbeats alone take about that, so it answers no request for 18 s.

| Tried on that seed | Hung calls |
|---|---|
| No cut below 1.5 to 4 kB/s for each link | 5 to 23. Sponsors let 35 in a second, and one home line cannot spread such rounds |
| With no hubs, a sponsor that has over 64 strangers lets 3 to 40 in a second | 2 to 6, and the world still stood for up to 35 s |
| Both | 1 to 9, and one run had not ended after 150 s |
| Six a second from 32 strangers on | 2, and the world never stood |

None was kept. **Not tried:** a founder that sheds most of its guests once other members serve, with the last of those.

**Tests.** `known_issue_calls_hang_while_hundreds_of_newcomers_fetch_from_a_lone_seat` in the lab's `fuzz.rs`, and `known_issue_a_join_is_slow_when_a_wave_of_newcomers_has_one_server` and `known_issue_events_are_late_when_a_wave…` in `deadline.rs`.
