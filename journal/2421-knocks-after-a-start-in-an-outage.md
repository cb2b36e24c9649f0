# 2421. A world held long after its network was back

**How it showed.** An independent model that tested worlds of over 64 seats found it, on real daemons. 70 peers started during an outage of 272 s, and took 77 to 128 s to be live once it was over.

**Cause.** A restart forgets who has answered, so the knocks at every member had grown rare, and one link's return did not hasten the rest.

**Fix.** The first answer of a run begins all counts afresh. A third party can get no more knocks by that than by one restart.

**Test.** `a_peer_that_started_in_an_outage…` in [`backoff.rs`](../crates/murmuration/src/net/backoff.rs).

**A peer that had a link on its own network** during the outage had used that fresh start up. So an answer from an address that had been silent for about 25 s gives a second, and one after a minute a third.
Members can cause those, so a third party can get as many more knocks as from three restarts. Both have tests beside the first.

**Still open.** The first link itself comes as late as before: `known_issue_its_first_knock…`. A peer cannot tell an outage from a third party's silence, unless it keeps the addresses that have answered in its data folder. That was not built.
