# 4004. A paused terminal, a newcomer's own requests and a stalled spectator each stopped what mattered more

All three were seen on real daemons.

**A log line** was written on the peer's thread, so Ctrl-S froze the peer, and a world of two held. A writer that never blocks cures only the daemon, since a game brings its own subscriber. Macros that queue would miss the lines of QUIC and of every new call.
So the peer's threads have a subscriber that queues each event for one thread, 4,096 at most, and counts what it drops. The daemon's writer uses the same queue, its ticket is printed by another thread, and it waits 2 s at most for its last lines. An event loses its spans.
A game that has no subscriber gets no queue, because any subscriber ends the records that `tracing` gives the `log` crate.

**A friend on 4 Mbit/s** caught up with 1,000 events a second, and was never let in. Its application shared a rate limit with the parcels that it asked for, and refused requests are charged too. Exempting `Apply` cured that one case.
Parcels, proofs and rare small requests now have a limit each, and the last are answered up to twice the backlog at which bulk stops. A cheater can thus take more of a link: about 100 small requests a second, and half a stream of proofs.

**A spectator** that stopped reading a snapshot of 170 MiB held the room that the game's next one needed, which got 429 for all of 130 s. A deadline would not stop one that reads a byte at a time, and breaking downloads off for each upload would starve slow ones.
So the upload has a share of its own, and so have downloads. An answer holds only its next piece of the shared copy, which is taken back if the game needs the room, or anyone does and it has stalled for 10 s. Spectators' streams leave the game 16 MiB. The API's bound rises from 768 to 1,280 MiB.
