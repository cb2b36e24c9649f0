# 2413. Leaves, bans and settings handed the world to councils that could not vote

**How it showed.** Independent models that tested the core and the operator's tools found five ways on real daemons. A running world stopped when:

- two friends quit just after the third had come back without its vote key;
- one quit while another's disk had stalled, or its downlink had died;
- two seats of a drawn council quit after three had crashed;
- the owner banned a member just after another had crashed;
- the owner raised the share of liars just after two of five had crashed.

**Cause.** Only leavers asked whether the rest could go on. They imitated the draw, and went by a flag that said only that a peer could publish.

**Fix.** [One function](../crates/core/src/members/next_council.rs) runs the ledger's own succession on a copy, and counts the able seats. Leaves, bans and amendments wait for it.
A peer with no key no longer says that it serves, and one with a stalled disk names only its synced head and answers no accusation.
Among up to 48 voters, everyone accuses a seat whose head stands still as if it were silent. The waiting peer's own accusations would not do, since among nine it takes three.

**Tests.** [`next_councils.rs`](../crates/core/tests/stories/next_councils.rs) disables as many seats as worlds of three, five and nine can spare, in three ways, and takes each step.

**Cost.** A ban can take up to 250 rounds, after which it is published anyway, so that no seat can put it off for ever. A seat whose disk stalls for over 15 s or so is evicted, and joins again.

**What is left.** An expiry is nobody's choice, and does not wait. Among over 48 voters, neither does a ban.

**Attacks.** An independent model that tested this on real daemons found that two friends who quit together evicted a third whose disk had stalled, and kept their seats. The third then held for good. If nobody who stays keeps up, leavers now hand over to those who are heard and have their keys.
The test is `a_friend_whose_disk_has_stalled_plays_on…`.

A suspension waits 20 s, as a leave does: evicting a seat whose disk has stalled takes 14 s, and at 10 s it gave up.
