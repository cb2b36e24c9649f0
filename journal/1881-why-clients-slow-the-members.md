# 1881. Why clients slow the members

**The problem.** With 90,000 clients who publish nine events in ten, the p99 of 10,000 simulated members rose by 19%, where 5% is allowed. The clients' was 262 ms above that, where 250 is. All runs here are simulated, at 2,000 events a second.

## Where the time went

The guess was deeper trees, since a client's event takes 296 bytes and a member's 173. Trees were slower, by 34 ms at the median among 4,000. But members seldom waited for parcels: 99 in 100 applied a round within 18 ms of its proof. The proof itself was late.

This is its median time from the round's end, among 2,000 members for 3 s, with seed 1.

| | Before | With the first two changes below |
|---|---|---|
| No clients | 524 | |
| No clients, and events as large as theirs | 539 | |
| Clients publish, and one reads | 563 | 553 |
| Clients publish and read | 581 | 565 |

A round's 180 signatures held a peer for 5 ms as it applied the round, before it sent anything of that tick. A gateway then sent all its clients' packets at once. Each hub waits longer for all reports once one has been late, so such pauses at a few hubs slow every round.

## The changes

| Change | What it gained |
|---|---|
| A member checks clients' signatures while the vote runs, 48 at a time, between ticks | The table's last column, and the 5 ms of the round itself. It saves no processor time |
| Twelve collectors of heads, where there were five, so that most regions have one | The heads' p99 fell by 17 ms more than the rounds' did, in the same pair of runs |
| A hub says that it is one, and clients count it as 120 ms farther | The members' p99 fell from 764 to 753 among 1,000, when the model simply stopped charging hubs for clients. Without clients it was 732 |
| A head is passed on at once, and not at the next tick | About 4 ms at the median among 10,000, in a run that was stopped after 6 s |
| Every member pushes a head to up to eight near neighbours | Not run apart. With the row above, it took 10 ms off the clients' median lag among 10,000. A member sent 5% more packets |
| Rejected: a hub sends its report before its parcels | Nothing |

A hub that turned clients away would be simpler, but it may be its world's only gateway. Finer pacing of a gateway's packets would lose much of its budget where timers are coarse. Neither was built.

**The third change made the model kinder.** A hub's modelled clients now use an idle line, and cost no processor time, so that row's gain is the model's alone. A story shows that the shipped client does leave a hub.
The other members are now given the scenario's whole number of clients between them. The row's figure is from before that.

## The result

| Members, seconds, seed | Code | Members' p99 | Without clients | Clients' p99 over the members' | Clients' misses |
|---|---|---|---|---|---|
| 10,000, 15, 14301 | Before | 909 | 764 | 262 | 45 |
| The same | The first two changes, and [1680](1680-a-dead-standby.md) | 813 | Not run | 265 | 0 |
| The same | `5d59fc16` | 831 | 749 | 243 | 0 |
| 1,000, 10, 18802 | `5d59fc16` | 735 | 707 | 220 | 0 |
| 1,000, 10, 18803 | `5d59fc16` | 737 | 713 | 226 | 0 |

**The members' 5% holds at 1,000, and is missed at 10,000, with 11%.** The last three changes show no gain for members there: the third run is worse than the second. It also has other changes to hubs and feeders, and one seed cannot tell those from chance.
The clients' own p99 fell only from 1,078 to 1,074, so they are within 250 ms mostly because the members were slower.

The floor is the bytes, which cost 15 ms among 2,000, or 2%. A seat precommits only once it has the parcels. At the 90th percentile, precommits came 38 ms after the prevotes' certificate among 10,000, and 12 ms among 1,000. The next thing to try is thus a shorter way from the feeders to the seats, or fewer bytes.

What is still open has an expected failure, `known_issue_clients_events_take_far_more_processor_time_than_members`.
