# 8002. A late tender had no gap, and a guest never gave up on tenders

**Who found it.** An independent model that tested the core. It delayed a guest's packets by a second in a world where only the host votes, and none of eight late events had a `late` gap at any peer.

**The cause.** The voter forgot a tender whose rounds had passed, and a guest puts no tender in its own pool. So nobody had a parcel to count.

**The fix.** The tender's last version stands for it. The voter treats that as any late parcel, unless its sequence number has counted. The guest counts it too, and sends it to its neighbours. All name the same parcel, so each peer reports it once.
Having the voter pass it on was rejected. It can check an old signature only after reading its log, and a false one that it passed on would be charged to it.

**Tenders that keep missing.** A guest whose tenders were dropped on the way was refused for good. After two misses in a row it now signs plain parcels for ten seconds, and each further miss doubles that, up to 320 s.
Meanwhile it asks the voter for patience, so the other guests wait a path longer, as they did before tenders. With every tender lost, a simulated guest had 55 of 60 calls accepted in 30 s. The others were refused while it tried tenders.

**The tests** are in [`tenders.rs`](../crates/core/tests/stories/tenders.rs): `a_late_tender_has_one_gap…`, `a_copy_of_a_tender_that_counted_is_not_late` and `a_guest_whose_tenders_never_arrive…`.
