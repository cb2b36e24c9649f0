# 9506. A game waited for a snapshot although its peer had every event

**Found by** an independent model that tested joining ([8702](8702-games-and-clients-that-wait-for-good.md)).

**How it showed.** The only player had quit a world whose server has no session. The next player's peer leapt, and fetched all history. Its game stayed at `gap` for good.

**Cause.** A game takes what its peer has skipped for lost, and then looked only for a snapshot.

**Fix.** After five searches in a row that bring no byte, it also asks for the events that begin the gap (`member/crossing.rs`). If those come first, it goes back to its own newest snapshot and replays. That includes events from before its ticket, which a new reader is not otherwise given. Its own snapshots then serve the next newcomer.

**Test.** `a_game_replays_what_its_peer_has_skipped_if_nobody_has_the_agreed_snapshot`.

**Cost.** That session waits for the events of any later leap too, where it might have loaded a snapshot sooner.
