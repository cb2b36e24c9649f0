# 2421. A world held long after its network was back

**How it showed.** An independent model that tested worlds of over 64 seats found it, on real daemons. 70 peers started during an outage of 272 s, and took 77 to 128 s to be live once it was over.

**Cause.** A restart forgets who has answered, so the knocks at every member had grown rare, and one link's return did not hasten the rest.

**Fix.** The first answer of a run begins all counts afresh. A third party can get no more knocks by that than by one restart.

**Test.** `a_peer_that_started_in_an_outage…` in [`backoff.rs`](../crates/murmuration/src/net/backoff.rs).

**Still open.** The first link itself comes as late as before. And a peer that had a link on its own network during the outage has used its fresh start up, as the expected failure beside that test shows. Keeping the addresses that have answered in the data folder would mend both.
