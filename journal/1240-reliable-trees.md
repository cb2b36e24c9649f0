# 1240. Losses mended within the trees, and how much a parent gives

All runs are simulated, with the processor charged, on `skyreach`'s network and seed 1. Each figure is from one run.

**The problem.** A datagram that was lost on one edge of a tree sent every peer below it to other sources. A tree that was only late sent all of them, which made it later still.

**What was built** (`d19d9455`, `8236d4fb`).

- A parent numbers its batches, and a child asks it for a missing one. The wait for a batch that was only overtaken adapts, as in TCP's RACK.
- A child waits as long as its parent really takes. Lateness adds to its lag, and only parcels that never came count against the parent.
- Names ride on heartbeats to a peer that a tree feeds.
- A parent plans for half of its line. If the trees would then have under 2.2 places for each peer, it gives more, up to 88%. A limit that its player has set always holds.

**The runs that chose these were lost,** so what each gains by itself is not known. The constants in `gossip/children.rs` and `gossip/batches.rs` are guesses that have worked in the runs here and in [1241](1241-a-crowded-world.md).

**Half of a line at 5,000 events a second.** These runs have 1,000 peers and last 10 s, from a quiet world.

| A parent goes over half | p50, p99 (ms) | Upload | Most of a line |
|---|---|---|---|
| As soon as the trees lack places | 636, 752 | 1.88 | 64.5% |
| Once they lack a tenth of each line (`232b078e`) | 636, 755 | 1.89 | 57.3%, and 53.0% from the third second on |

The second was kept. **The limit of a half is still missed.** We first blamed the hubs, but the busiest of those gave 48%. The rest are parents on 50 Mbit/s.
A probe is meant to find nine tenths of a line, and theirs had found 98 to 107%, so they took four children in place of three. Answers to requests then took up to another tenth of the line, for which the plan keeps too little back.
Taking the measured answers off a parent's budget was not tried.

**Not built: trees on slower lines.** Trees still need hubs and feeders on about 25 Mbit/s. The mean hub sends 14 Mbit/s at 5,000 events a second, and the roster has no class between 5 and 25.
