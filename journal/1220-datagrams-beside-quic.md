# 1220. Datagrams beside QUIC

**The problem.** In a profile of 100 real peers, a packet cost 34 µs from one core to the other's, and a peer sends about 1,100 a second. QUIC took 12 µs of that, where the cipher needs about one.
The rest was cache misses: a function that returns a constant through a pointer had a hundred samples. A connection is several kilobytes, a peer has 60 or more, and each is cold again by its next packet.
QUIC records every packet, acknowledges it and arms timers for it, although nothing here is ever resent.

## Options

| Option | Result |
|---|---|
| Tune QUIC's acknowledgements | Nothing was left: since [41](41-transport.md) they ride on data |
| Send fewer packets by ticking less often | Simulated, 240 peers: 16, 8 and 5 ticks a round gave 1,126, 1,065 and 1,062 packets a second. **The wrong guess** was that ticks decide the count. Parcels come in one burst a round |
| GSO, or `sendmmsg` | Not built. GSO needs packets of one size for one destination, and padding costs uplink. The whole `sendmsg` is 4.6 µs, nearly all below the system call |
| Packets of 1,400 bytes | Not built. It saves at most a seventh of the parcels' packets, which are 38% of all, and needs discovery of each path's MTU |
| Replace QUIC by Noise | Not built. The badges, certificates, passes and resets all rest on its handshake |
| **Keep QUIC to open and close, and carry data under keys that it exports** | Chosen. DTLS-SRTP divides the work in this way |

The packet is like WireGuard's. ChaCha20-Poly1305 has a key of half a cache line, and needs no change of keys within 2³² packets. The construction is ours, though, and has had no outside review.

## What each change gains

These are real runs of 72 peers in rounds of 400 ms, on two seeds, in samples of 0.4 ms over 8 s. The peers had about 62,000 in all.

| | Before | After |
|---|---|---|
| QUIC and its ciphers | 6,132; 5,889 | 990; 941 |
| The library's own code | 2,227; 2,035 | 2,439; 2,568 |
| Packets a second | 317; 311 | 309; 312 |

- The channel thus saves 7.5% of a peer's time. A packet's overhead falls from 60 bytes to 55.
- A datagram now goes in the first waiting packet with room, and not only in the last. That saved nothing that these runs could show.
- Finding a packet's connection with fewer pointers and a cheaper hash took the library's code from 3,895 samples to 3,155, in one pair of runs of 90 peers. Other rows fell by about a tenth in the same pair, so half of that may be noise.
- The profile also showed arithmetic on P-384, which the TLS library offers first. It was 1% of all time in a world with no churn. Handshakes now use X25519.

## The price

- A restarted peer cannot prove that it has forgotten a channel. It says so without proof, the other end asks through QUIC, and the reset follows. That is one more round trip, and the test's half second still holds.
- A dialler's first datagram no longer shares a packet with the end of its handshake, and so can overtake it. The last 128 packets of unknown channels are kept for that.
- A far end that never acknowledged used to lose its connection, since QUIC's records grew. There are no such records now, and the test counts the packets that QUIC still records: at most 64.
