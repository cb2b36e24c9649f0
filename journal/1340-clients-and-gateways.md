# 1340. Clients and gateways

## The problem

Every player had to be a member, with a UDP port, a log and the whole stream. Most players are in browsers or behind a carrier's NAT, and will install nothing.
They need the same order without trusting whoever serves it, and they must cost the council nothing.

Only the chosen designs were built. The other options below were weighed on paper, and their numbers are estimates unless they say otherwise. [The benchmarks](6601-benchmarks-of-many-commits.md#clients) have the measurements.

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

## A client's behaviour in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### After a recovery or a restored backup

Both give a world a second run of events. So a client proves its place again, from the last checkpoint before it, whenever it hears of a recovery or has lost all its connections. It hands out nothing meanwhile.

| What it finds | The client |
|---|---|
| All that it has handed out stands | Reads on. If it has never been live, has handed out nothing and was given no place, it may start afresh |
| An event that it has handed out was given up | Ends with `given_up`. A game's session goes back to a snapshot by itself |
| Only rounds with no events were given up | Ends with `given_up`, since it has handed out their times: at once after a recovery, and after a restore at the next earlier event, or at the first round that differs from one that it has had. It says `holding` until then |
| The same, with `heedTime: false` in a page or `ignore_time` in Rust | Reads on, and gives each event its true time. If that is earlier than its last `time` item, a `time` item first goes back to it |
| It is to start after a place with no checksum, which the world reached after a voter's folder was trusted | Ends with `checksum_needed` |
| Its gateways have not reached its place | Says `holding` until they do, or until their rounds contradict its own. That takes up to about 4,096 rounds after a restore |
| No gateway in reach knows the history of its place or its trustees | Ends with `unknown_history`, once a gateway has gone on for 8 s past the round of those trustees. If they are its link's, 8 s at the world's usual pace are enough at any round. A page then forgets the trustees that it has stored, so its next `join` goes by those of the link that it is given |

A client of some topics cannot judge a place that has no checksum, or is in a round with no topics. If it is given one, it takes the whole stream from the checkpoint before, until it has passed that place.

### Publishing

A client publishes under its own key, in the order of its calls. It retries by itself, through its two gateways and then through others, and no event is delivered twice.
A call that fails does not fail the later ones.

| Answer | When |
|---|---|
| A receipt | The event is in the stream that the client has checked |
| Refused | No copy of the event can be delivered any more |
| Unknown | The call is 30 s old, or the client has skipped the rounds that may hold the event. A call with a key is also unknown in place of refused, unless the client knows that the key has no event |

A call with a key is refused for a ban or a read-only world only after 64 rounds, since another tab's copy may count until then. If those take over 30 s, it ends as unknown.

Retry an unknown call with the same idempotency key. The retry gets the first receipt or ends as unknown, and makes no second event within these limits. The game layer's moves have none.

| The retry comes from | It is safe |
|---|---|
| The same client | Always. A client keeps about 16 bytes for every key that it has used |
| Another run in Rust that has saved `status().round` before the first call, and gives it to `recall_key` | Always |
| Another visit of a page, with one of about its latest 4,096 keys | Always, unless `localStorage` has lost that |
| Anywhere else | For ten minutes |

Each event counts only once the key before it has an event, and a retry's key may have one already. So keyed calls go two at a time until the client knows that their keys are new.
It knows that 64 rounds after it first became live. A client of some topics must also fetch a checkpoint, which it does once about ten calls wait, and its stream pauses meanwhile.
In ledger version 1, a call with a key waits until the world has moved on.

### Moving between gateways

A client keeps two connections. One gateway serves it, and the other stands by and names its latest round. If the client lacks a round that either has named, and gets no nearer for 0.8 s,
the two change places. That time doubles whenever both have failed, since the client's own line may be slow. A gateway that sends anything false is dropped at once. If neither has a new round for about 3 s, the client tries other gateways, and says that it is `holding`.
It replaces either of them that has been silent for 1.2 s. It also looks for a better gateway while its round trip is over 60 ms, or its gateway is one of a large world's hubs, whose uplinks every round waits for.

### Running a gateway

`murmuration host` is a gateway unless it is given `--gateway=false`. No other peer opens a port for clients unless it is told to.

| Flag | In `Options`, Python and Node.js | Meaning |
|---|---|---|
| `--gateway` | | Serves clients on a free port, which is kept in `DIR/gateway-port` |
| `--gateway-listen ADDR` | `gateway` | The same, on this address. `0.0.0.0` includes IPv6 |
| `--gateway-advertise ADDRESS` | `gateway_address` | What clients dial: `HOST:PORT` of a forwarded port, or a proxy's `wss://` URL |

| Transport | Port | Works from | Encrypted |
|---|---|---|---|
| WebTransport | UDP. The peer asks its router to open it, by UPnP | Pages on `https://` or `localhost`, and programs | Against anyone who has no link |
| WebSocket | TCP, with the same number. Forward it by hand | Pages on `http://`, and programs | No |
| WebSocket behind a proxy with TLS | The proxy's | Anywhere | Yes |

A client tries WebTransport first, and a WebSocket 0.3 s later. Neither needs a host name or a certificate authority. But a page on `https://` may not open a plain WebSocket to a public address,
so a world needs some gateways behind proxies for players whose networks block UDP. Only Chromium has been tested.

A gateway fetches the newest sealed snapshot for its clients, if no game at its member has made it. It spends at most a quarter of its time on that.

A gateway works on a thread of its own, and uses what the member leaves of half of its line, or of `--upload-kbit-s`. When it is full, it sends new clients to other gateways.
But its connections and its uplink are shared equally among IPv4 addresses and IPv6 /48 networks, so a newcomer takes the place of the newest client of one that has more than its part.

| Limit | Value |
|---|---|
| Connections | 2,048, of which 64 from one address, even a proxy's, unless that is the loopback address. WebSockets take at most a quarter of the process's open files |
| Connections that end without showing a link | 32 in 2 s. Their addresses are then turned away for the rest of that time |
| WebSocket pings | 8 on each connection, and then two a second |
| Events that it carries | About 3,000 a second, in equal parts for each client that publishes |
| Reading history | 16 MB/s from the disk, and 48 MiB in memory |

`/metrics` has `murmuration_clients`, `murmuration_client_bytes_total` and `murmuration_clients_turned_away_total`.
