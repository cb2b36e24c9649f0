# The transport: from iroh to plain QUIC

The plan was `iroh`, for its NAT traversal, with QUIC's acknowledgement-frequency extension to make
acknowledgements ride on the packets that each link sends every 50 ms anyway. That is c954176.

**The wrong guess** was that the extension can do this. In `quinn` and in iroh's fork of it, the
delay that one side may ask for is capped at the round trip or 25 ms, whichever is longer, and a
packet takes an acknowledgement along only when one is already due. Then it would have left by
itself. So near links acknowledged every burst with a packet of its own, and idle links every packet.

The rival drives `quinn-proto`, QUIC's state machine, directly. Nothing that we send is ever resent
by QUIC, so a connection is asked for packets only when we have a datagram for it, or when the far
end has waited long for an answer. Acknowledgements then ride along, and loss sets off no probes.

## Measured

`cargo run --release -p murmuration-peer --features lab --example links -- busy 150 0.01`: one process
with 32 links, 1,280 datagrams a second each way (4.1 Mbit/s), real packets through a proxy that
delays and drops them. One run of 20 s each, load average 18 to 22 on 32 cores. The iroh rows are at
8b6b901, tuned as far as it goes (acknowledgement frequency, no MTU probing, no congestion control,
no relay, discovery or metrics), with a firewall rule to stop it from punching past the proxy.

| Round trip, loss | | CPU | Memory | Packets sent | Wire bytes over datagram bytes |
|---|---|---|---|---|---|
| 20 ms, 1% | iroh | 5.6% | 17 MiB | 1,266/s | 1.151 |
| | **plain** | **2.2%** | **5 MiB** | **640/s** | **1.079** |
| 150 ms, 1% | iroh | 3.8% | 17 MiB | 805/s | 1.095 |
| | **plain** | **2.6%** | **5 MiB** | **640/s** | **1.079** |
| 150 ms, 5% | iroh | 4.0% | 17 MiB | 818/s | 1.097 |
| | **plain** | **2.5%** | **5 MiB** | **640/s** | **1.079** |
| Idle, 150 ms, 1% | iroh | 1.2% | 17 MiB | 135/s | 81 kbit/s |
| | **plain** | **0.4%** | **5 MiB** | **64/s** | **46 kbit/s** |

With either, what arrived was what the proxy let through: with congestion control replaced by a
constant window, loss throttles nothing. That is safe only because the core paces its whole uplink.

## Why plain QUIC won

A whole peer aims at 10% of a core and 50 MiB, and the links that carry most of its traffic are its
nearest. There iroh took half of that CPU, and a third of the memory. The library also went from
251 crates to 81, which a game has to build and ship. And with our own socket, the bytes reported are
every byte sent, and a test can put a proxy in the way.

**The price** is that NAT traversal is now ours ([42](42-home-routers.md)), and has seen Linux's NAT
only, where iroh's has seen the world's routers. We also lose its relays over TCP, so a network that
blocks UDP altogether cannot play. If that comes to matter, iroh fits behind the same seam again.

## Recovery

QUIC backs off exponentially, which is wrong for a link that should be back the moment a partition
heals. A link that has had no answer for 1 s (2.5 s if it is quiet) is dialled again while the old
connection stays in use, and an unanswered dial starts afresh every 2 s. The key for stateless resets
comes from the peer's identity, so a restarted peer ends its old connections on their first packet.
In virtual time, a link is back within 0.5 s of a restart and 1.5 s of a partition of any length.
