# 289. Long names in a hub's report

**How it showed.** In simulation, one hub's report made the other hubs panic in a debug build, and send empty datagrams in a release build.

**The cause.** A report's names were not checked, and 180 long ones do not fit a datagram.

**The fix.** A hub drops names that are no member's. It already dropped those of suggestions, so no index is long. **Tests:** the two about long names, in `stories/costs.rs` and `stories/lying_hubs.rs`. It cost nothing.
