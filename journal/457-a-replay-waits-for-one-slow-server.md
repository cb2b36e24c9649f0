# 457. A replay waited for one slow server

**How it showed.** In `known/flooders` (simulated), a peer on a fast line came back after 11 s, and took 26 s to catch up. Three times its head stood still for about 4 s, while later pieces came.

**Cause.** Servers send history only with idle uplink, so in a full world their chunks come late. The peer took that for [a queue in its own downlink](381-a-swamped-downlink.md), and kept only four pieces under way.
Later pieces took each place that came free, so no second server was ever asked for the piece that it needed first.

**Fix.** That piece is asked of another server when it is late, however many are under way, unless heartbeats show a queue too. The same peer is then live after 8 s.

**Test.** "calls hang at a slow line while flooders keep the world full", in the lab's `known/mod.rs`, failed without it: 98.6% of the calls were accepted, where 99% must be.
Of seeds 1 to 5, seed 5 still fails, with a p99 of 3,053 ms against 3,000.

**Cost.** Up to two more copies of one piece.
