# 844. A crowd of newcomers at one server

**Open.** No answer is wrong. All runs are simulated.

**Calls hang.** In the fuzzer's seed 5091021, 273 newcomers join a lone seat at once, and 13 calls hang. The founder seals up to the end of its term, and is the only peer that has those rounds.
All others stood at round 169 for some ten seconds while they asked it for them. The next council is drawn from those others, so the world stood too. It is what is left of [610](610-a-large-world-that-does-not-recover.md).

**A join is slow.** In `shrink` at 30 peers, a newcomer arrives every 0.7 s at the one member that is left. On seed 2, one took 1.1 s to connect, 1 s to fetch the roster, and then waited over 3 s for its first piece of history.
Its first event came after 5.9 s, where the scenario allows 5. The other seeds from 0 to 15 pass.

**Not tried.** A server already gives three chunks in four to one peer, so that it can help with the rest.

**Tests.** `known_issue_calls_hang_while_hundreds_of_newcomers_fetch_from_a_lone_seat` in the lab's `fuzz.rs`, and `known_issue_a_join_is_slow_when_a_wave_of_newcomers_has_one_server` in `deadline.rs`.
