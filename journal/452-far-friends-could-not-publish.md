# 452. Far friends could not publish

**How it showed.** In the fuzzer's seed 5100011, seventeen peers behind ordinary home routers had fast lines and few relays. Rounds stalled for seconds. Six peers stayed `live`, and stamped their events again and again without getting one sealed.

**Cause.** To spare a slow relay, [333](333-a-relay-on-a-home-line.md) had such peers gossip over their three nearest links alone. A far group's parcels then went round within it, and reached the other seats too late.

**Fix.** Only announcements keep to three links. Pushes go to every link, as in any full mesh.

Pushing over eight links was not enough. 333 counts every link between two homes as relayed, which had capped pushes at eight, while a full mesh waits only for a single push. Of 36 peers with one relay and no fault, 4 seeds of 6 stalled so, and 0 of 8 do now.

Seeds that got stuck, all simulated. The first three columns are variants of that seed's scenario:

| | 40 Mbit/s | 2.5 Mbit/s | 1 Mbit/s | `slow-relay` |
|---|---|---|---|---|
| Three links | 2 of 6 | 2 of 6 | 0 of 6 | 0 of 24 in 333 |
| Three only if the relay is under 1.6 Mbit/s | 0 of 8 | 3 of 8 | 2 of 16 | 0 of 12 |
| Three, and a hub announces to everyone | 2 of 8 | 2 of 8 | | |
| Three for announcements, and eight for pushes | 0 of 8 | 0 of 8 | 0 of 12 | 0 of 24 |
| **Three for announcements, and all for pushes** | | | 0 of 12 | 0 of 24 |

**Tests.** `three_dozen_far_friends…` and `far_friends_can_publish…` in the lab's `fuzz` tests. The second has no fault, and got stuck on 12 of 16 seeds without the fix.

**Cost.** Pushes between two homes may again cross the relay. `slow-relay` missed a deadline on 10 of 24 seeds, as against 5 of 12.
