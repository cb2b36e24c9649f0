# 541. The world stops for 6 s when the hubs and their standbys go at once

**Partly fixed.** The world no longer stops for 40 rounds, but some calls still hang.

**How it shows.** `hubs-lost` and `hubs-lie` once struck the standbys too, and were eased when they failed ([112](112-hubs-and-drafts.md)). The strict forms are back, in `scenarios/known`.
These runs are simulated. None had a miss or a wrong answer, and every world went on by itself.

| Scenario | Peers, calls a second | Seeds | The world stops for | Hung calls |
|---|---|---|---|---|
| `hubs-and-standbys-lost` | 500, 100 | 1 to 3 | 5.8 to 6.1 s | 208 to 264 |
| `two-crews-lost`, which spares the feeders | 140, 50 | 1, 2 | 5.9 and 6.0 s | 98 and 134 |
| The same, but they lie. They are then over a tenth of the members | 140, 50 | 1, 2 | 5.0 and 4.8 s | 50 and 108 |

`hubs-and-standbys-lie` takes over seven minutes of a core at 500 peers, and was not run to its end.

**Cause.** Seats gave the hubs 10 rounds and the standbys 30 before they tried a third crew, and by then repeated their votes only every 2 s.

**Fix.** Once the standbys have brought nothing for 7 rounds, seats vote at the next crew as well. They stay with the standbys, which may only be slow to connect. The pause between repeats no longer grows so soon ([495](495-live-and-then-holding.md)).
On seeds 1 to 6 of `two-crews-lost` the longest stop is now 2.7 s, and 8, 0, 31, 0, 55 and 15 calls hang.

**Cost.** In a stall of 1.7 to 4 s each vote goes to two more seats. If a crew then answers, that lasts for as long as the hubs do not.

**Still open.** A call that went to the dead hubs is stamped again only once its round is sealed, and two seals can take over 40 rounds.

**Tests.** `the_world_goes_on_within_40_rounds_when_the_hubs_and_their_standbys_are_lost` and `known_issue_calls_hang_when_the_hubs_and_their_standbys_are_lost`, in the lab's `deadline.rs`.
