# 9004. Three seeded runs of version 4

[The new lots](8006-what-new-lots-showed.md) made three of the lab's tests fail, which were then pinned to version 3. Each is now one plain test in the newest version, with its seed and limits. All figures are simulated.

## Fast liars

Suggestions counted as parcels that were still pouring in, as 8006 tells. `Pool::mostly_arrived` now leaves them out, and `pinned_regressions_pass_on_twelve_seeds_each` runs the file in version 4.

## Flooders with ample processors

**How it showed.** Two calls hung. Round 275 was contested, and was sealed with 11 parcels where the rounds around it had 145. Nearly every publisher stamped its calls again, that burst had four rounds running contested, and some calls missed twice.

**The cause.** Each suggestion slighted somebody. A seat then takes the first by rank, since it is more likely mistaken itself. That one came from a seat which had almost nothing.

**The fix.** Among such suggestions, one that slights over half of the publishers comes last. Seats agree on that much, so it does not divide them. It also keeps a liar that ranks first from emptying a contested round. `if_all_slight_someone_the_first_is_taken_that_keeps_most_publishers` shows it.
The run has no hung call now. It had 20 contested rounds where it had 9, on one seed, so the flood still divides the seats.

## The starved publisher

**The cause.** Its lead was 82 ms for its path, 65 of slack and 25 of *head start*. The head start allows for an alarm that comes late. A peer that signs first already signs at once if its next turn could be too late, so it paid twice. It now has none.

| p90 until the round's end (ms), of 210 allowed | 8 s, seeds 1 to 3 | 20 s, seed 1 |
|---|---|---|
| Before | 224; 256; 208 | 232 |
| No head start | 208 on seed 1 | 200 |
| That, with [the slack for a new load](9000-slack-for-a-new-load.md) | 196; 224; 200 | Passes |
| That, signing first after 4 rounds while the world skips none ("Try signing first sooner while the world skips no round") | 200; 232; 196 | Not run |

Other changes then redrew the run of 8 s, which gave 220 ms. The slack is measured by heartbeats, which wait for the end of their tick, and a parcel that goes first does not. **Such a peer now allows two thirds of its slack.** That gave 196 ms, and no call was stamped again. The share is a guess, and [half showed no gain among 1,000 real peers](7202-a-thousand-real-peers-at-the-end.md).
Taking two turns off the head start of a peer that does not yet sign first gave only 212.

The test has its first form of 8 s again, beside that of 20. Signing first sooner gained nothing. A publisher that is far from its hubs can still exceed 210 ms, as seed 2 does.
