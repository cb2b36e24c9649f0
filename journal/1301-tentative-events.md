# 1301. Showing others' events before they are final

**The problem.** An event is final after about 600 ms, and has reached most peers long before. The aim was to show it at a median of 300 ms among 10,000 peers, and to take back at most one in a thousand.
An earlier attempt (`9e7fac62`) took back 0.26% ([199](199-features-that-were-left-out.md)).

| Option | Why or why not |
|---|---|
| A second stream from the core, with items that confirm or withdraw | That was the earlier attempt. It puts work and state in the peer for what no promise rests on |
| Show a round once its hubs have drafted it | Not built. The draft comes about 190 ms after the round's end, and only to seats |
| **The game asks for what the open rounds hold** | Chosen. A peer that is never asked does nothing, and the final stream cannot be touched. Asking every 8 ms adds 4 on average |

A parcel is shown only if all its publisher's earlier ones have come, since the ledger voids one that follows a missing parcel.

## Measured

`sim --tentative N` asks N simulated peers as a game would. The time runs from when the call was due until the event showed under the ID with which it was delivered. One that was never tentative counts when it is final.

| Run of `skyreach` | Screens | Tentative p50; p99 (ms) | Final p50; p99 (ms) | Withdrawn |
|---|---|---|---|---|
| 1,000 peers, 12 s, seed 12101 | 30 | 243; 387 | 598; 707 | 28 of 726,939, or 0.004% |

No round of that run was contested. Screens are of peers that were there from the start, and each is followed until its peer restarts or skips.
