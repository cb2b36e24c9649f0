# 1340. Clients and gateways

## The problem

Every player had to be a member, with a UDP port, a log and the whole stream. Most players are in browsers or behind a carrier's NAT, and will install nothing.
They need the same order without trusting whoever serves it, and they must cost the council nothing.

Only the chosen designs were built. The other options below were weighed on paper, and their numbers are estimates unless they say otherwise. [The benchmarks](../docs/benchmarks.md#clients) have the measurements.

## Reaching a bare IP address

WebTransport takes a self-signed certificate by its hash, but only for two weeks, and a link must last longer.

| Option | Against it |
|---|---|
| WebRTC, whose certificates do not expire | In a trial it opened in 97 ms against WebTransport's 31, got no answer on loopback, and brought in a second TLS library |
| A year of hashes in the link | 26 hashes for each gateway, which is 1,300 characters |
| Fetching the hash over a plain WebSocket | A page on `https://` may not open one |
| **Each week's certificate follows from a secret in the link** | Any holder of the link can pose as a gateway |

The last was chosen. Its price is small, since a client believes no gateway anyway, and whoever has the link can read the world. It also lets a gateway refer a client by an address alone.

The first certificate had no extension. The native client took it, and Chromium refused it. Only the test that forbids the WebSocket noticed: the others fell back, and passed.

The native client first opened a UDP socket for each dial. On a busy machine, a crowd of 300 then failed to join in three runs, with every thread in the kernel for the QUIC library's probe of a new socket. Now 64 connections share one.

## Noticing a bad gateway

A timeout on rounds cannot meet 2 s, because a quiet world seals only every 1.6 s. Following two gateways at once would double what clients cost the members.
So a second gateway stands by, and names its head every 0.4 s, which takes about 1.6 kbit/s. One rule then covers death, stalling and withholding: if the client gets no nearer to a claimed round for 0.8 s, the two change places.

Three things were wrong at first:

- Gateways were drawn by lot. In the simulator's five regions, the clients' p99 was then 560 ms over the members'. A client now looks for one within 60 ms, and a later run at 1,000 members gave 279 ms.
- A client of topics dropped a new standby as stale, since that had yet to get a signed head.
- After a recovery, a gateway sent rounds of the new history up to 0.5 s before it named the recovery. A client that was ahead in the old history took it for a liar.

## Catching up in a browser

A proof takes Chromium about 10 ms, and a checkpoint may be 4,096 rounds old, so a plain replay could take 40 s. Every vote names the chain of an earlier term.
So while the council stays the same, two late proofs stand for all rounds before them, and only the last 65 to 96 rounds need their own. That does not help in a large world, whose council changes every few seconds.

## Finding gateways

A list in the ledger would be proved, but clients believe no gateway anyway. Trying a fixed port at every member would scan players' machines.
Instead a gateway tells its links where it listens, and names up to eight of those to its clients. If under about a tenth of a large world's members are gateways, some will know of no other.

## Opening ports

`host` already opens a port to the internet, and prints a link, so it is a gateway by default. No other peer is, and the library never is unless it is told.

## What a second reading found

Another model read the code, and found four faults:

| Fault | Cure |
|---|---|
| A client of topics that started again at a later place could miss its own event, and sign it again | Its outbox sees every proved event |
| A place was judged by the latest recovery alone, and only if the gateway named that | A client reads on only once it knows every recovery behind its trustees |
| A retry with an idempotency key was signed for new rounds, although the ledger may have forgotten the key | A retry keeps its first round. One from another run cannot, so the guide states the limit |
| A client believes one gateway's handovers, where a member waits 3 s for objections | None. That wait is most of the 5 s in which a link should lead to play, and a new link ends the danger |

A stranger with 32 addresses can also fill a gateway's 2,048 connections. A lower limit for each address would shut out players who share a carrier's.
