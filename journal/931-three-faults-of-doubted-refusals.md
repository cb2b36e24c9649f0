# 931. Three faults in the cures for forged refusals and other versions

**Fixed.** They came with [880](880-a-forged-refusal.md) and [883](883-a-member-that-was-upgraded-alone.md), and were never released. Each was shown with real peers, by the test in [`nodes.rs`](../crates/murmuration/tests/nodes.rs) that is named.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A newcomer with another world's file was never told, while its contacts kept changing. A name with two addresses can change them every 3 s | Each change began the 3 s of doubt again | The time is kept for each key and address | `…although_its_contacts_keep_changing` |
| A holder of the invite that answered as two versions by turns got a warning into the log with each packet | Only the last version that was logged was remembered | Each version is logged once | `…does_not_flood_the_log` |
| A peer that was not live went on naming the old version of a friend that had been upgraded | Only being live took that back | So does a link with each peer that had answered so | `a_peer_stops_naming_the_version…` |

**Cost.** None.

**A limit.** The version is still named if a peer that had it has gone, or has been upgraded and is not dialled again.
