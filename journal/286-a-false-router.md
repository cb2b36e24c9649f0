# 286. A false router

**How it showed.** With real processes, any machine on the local network ended a peer, and the game around it, by answering its search for a router with 30 KB of nested XML. An endless answer took it to 377 MB.

**The cause.** Two libraries fetched whatever the answer named, with no limit, and parsed it by recursion.

**The fix.** [`upnp.rs`](../crates/murmuration/src/net/upnp.rs) speaks the three requests that a peer needs, for hosts and guests alike. It follows only a machine on the local network, and only to itself. An answer may take 64 KiB,
and all together five seconds. It is scanned once, with no tree. The library still does PCP and NAT-PMP. To patch the XML parser would have left size and time unbounded, and to turn UPnP off would have left most hosts unreachable.

**Tests.** Those in that file, and `scripts/friends` against miniupnpd.

**The cost.** A router that names another address than the one it answers from, or whose description is longer, is not used. A guest tries UPnP a second later than the other two. No other make of router was tried.
