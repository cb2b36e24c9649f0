# A gateway's pongs were in no budget

**Found by** an independent model that tested gateways on real sockets.

**How it showed.** A stranger's pings made a gateway send over twice its upload limit.

**The cause.** The WebSocket library answers each ping by itself.

**The fix.** A connection ends after more than eight pings, and two a second.

**The test** is `a_flood_of_pings_ends_a_connection`, in `crates/murmuration/src/clients/pipe.rs`.
