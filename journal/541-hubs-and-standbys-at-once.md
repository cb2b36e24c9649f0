# 541. The world stops for 6 s when the hubs and their standbys go at once

**Open.** No cure was tried.

**How it shows.** `hubs-lost` and `hubs-lie` once struck the standbys too, and were eased when they failed ([112](112-hubs-and-drafts.md)). The strict forms are back, in `scenarios/known`.
These runs are simulated. None had a miss or a wrong answer, and every world went on by itself.

| Scenario | Peers, calls a second | Seeds | The world stops for | Hung calls |
|---|---|---|---|---|
| `hubs-and-standbys-lost` | 500, 100 | 1 to 3 | 5.8 to 6.1 s | 208 to 264 |
| `two-crews-lost`, which spares the feeders | 140, 50 | 1, 2 | 5.9 and 6.0 s | 98 and 134 |
| The same, but they lie. They are then over a tenth of the members | 140, 50 | 1, 2 | 5.0 and 4.8 s | 50 and 108 |

`hubs-and-standbys-lie` takes over seven minutes of a core at 500 peers, and was not run to its end.

**Cause.** By our reading, seats wait for the hubs and then for the standbys before they try a third crew. It was not traced.

**Test.** `known_issue_the_world_stops_for_over_40_rounds_when_the_hubs_and_their_standbys_are_lost`, in the lab's `deadline.rs`.
