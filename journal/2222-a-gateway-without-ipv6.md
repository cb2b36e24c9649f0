# A page could not reach a gateway whose name also has IPv6

**Found by** an independent model that tested gateways on real sockets.

**How it showed.** A page that may not use a plain WebSocket never joined.

**The cause.** The member took `0.0.0.0` to mean IPv6 too, and its gateway did not. Chromium's WebTransport tries only a name's first address.

**The fix.** The gateway binds sockets for both, where the machine has IPv6.

**The test** is `a_gateway_on_every_address_takes_ipv6_too`, in `crates/murmuration/src/clients/door.rs`.
