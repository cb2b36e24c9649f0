# 1042. Readers, threads and one bound on memory

**The problem.** The peer, its calls and every stream shared one thread, and each stream encoded each event for itself. 500 live readers made calls take up to 37 s.
Under a cap of 1 GiB, 300 batches of 4 MiB killed the daemon, and so did twelve downloads of one snapshot.

## Threads

| Option | Why, or why not |
|---|---|
| One thread, and a budget of time for streams | Not built. Readers would go slow while other cores idle |
| The whole API on a second thread | Not built. A call would still queue behind 2,000 streams at each step |
| A pool of threads | Not built. Checking that a call's key was not closed, and queueing it, must be one step |
| **A thread for requests, and one to which a stream's connection moves** | Kept. WebSockets publish, so they stay with the requests; there are at most 64 |

Real: `bench/sustain/readers.py --seconds 20`, with the two builds side by side on five cores of a busy machine, at 2,000 events/s. Figures are percent of a core.

| | Before | After |
|---|---|---|
| One reader, 10 calls/s | 7.7, 7.25, 8.4 | 7.65, 7.35, 8.5 |
| One reader, 340 calls/s | 17.65, 14.55 | 19.8, 15.9 |
| 500 readers | 98, with 194 MiB, and readers behind | 44, with 61 MiB |
| Their median and slowest call | 1,657 and 4,251 ms | 104 and 119 ms |

The threads and the shared encoding were not measured apart. Each call over HTTP now wakes a second thread, which costs about 50 µs.

**Tried and taken back:** once a turn has taken a call, leave the next ones for the driver's next tick. At 340 calls/s that gave 14.4, 13.75 and 13.85% against 14.75, 14.0 and 14.2% before the threads.
But the median call took 85 ms in place of 78, since calls of a round's last tick missed it. It helps only above some 160 calls/s, and the reference workload has two such publishers.

## Memory

One pool would let stalled streams take all of it, and calls would wait for ever. So what ends by itself waits for one share, and what lasts gets 429 from another.
A publish never gets that 429, which would say that earlier calls with its keys are void.

Three holders were not in the report:

- The HTTP library copies each answer into a buffer of the connection, unless the socket takes vectored writes. Sharing a snapshot's bytes alone would have saved nothing.
- A stalled subscription keeps up to 1,024 deliveries. Only the 24 that read last now do, and the others read theirs again.
- The kernel's send buffer can grow to megabytes for each connection. It is now set to 128 KiB.

The disk's thread also served the peer's own reads behind all readers'. They now take turns.

## The API's limits in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### The API's security and limits

The API listens on loopback and has no TLS. To reach it from another machine, use an SSH tunnel.

A web page cannot drive it. Every request but `/healthz` needs the token, which is never a cookie. A
request with a foreign `Origin` is refused even with the token, and so is one whose `Host` is a name
other than `localhost`, which defeats DNS rebinding. `--allow-origin` lets your own browser game in,
and `--allow-host` your own reverse proxy.

Give spectators, dashboards and Prometheus the token in `DIR/api-read-token`. It gets `/v1/events`, `/v1/status`, `/v1/history`, `/v1/stages`, `/v1/players`, `/v1/settings`, `/v1/snapshot`, `/v1/state`, `/v1/news` and `/metrics`.
Anything that publishes or stores, the ticket and the WebSocket answer 403. Send it as a bearer token, or as `access_token` from an `EventSource`. The commands, the status page and the packaged clients need the full token.
Its streams count against the same limits as your game's.

Any user of the machine can listen on the API's port while the peer is down. So the commands, the status page and
the Python and Node.js clients send a request only after the other end has answered a challenge with the token,
as `/healthz` describes. One that is given an address cannot tell a tunnel from a process that passes the challenge on to the peer at another port, so it signs each request and never sends the token.
Such a process cannot make, change or repeat a request. But it sees all that passes, such as a ticket or a recovery's key, and can change the answers, so prefer the data directory. `curl` and Prometheus make no challenge. On a machine that you share, give those a port below 1024, or delete
`DIR/api-token` before each start. Open the status page only while the peer runs, since its code comes from that port too.

| What | Bound | Beyond it |
|---|---|---|
| A payload | 16 KiB | 413 |
| A batch | 1,000 events, 4 MiB | 413 |
| A snapshot | 256 MiB, one upload at a time | 413; the others wait |
| Headers | 16 KiB, within 120 s | The connection is closed |
| Sending a body | 60 s | 400 |
| Waiting for acceptance | `--publish-timeout-ms`, 10 s | 504: retry with the same `Idempotency-Key` |
| Connections | 8,192, or the limit on open files less 128 | They wait |
| A connection that has not shown the token | 1 s, while over an eighth of those are open | It is closed |
| WebSockets | 64, each with 1,000 open calls of 1 MiB in all | 429; the socket is not read |
| Cursors | 256 | 409 |
| A reader that falls behind | The log's retention | One `lost` gap |

Together, the API's clients can make the daemon hold 1,280 MiB besides the peer's own memory, which includes a snapshot while it is read from the disk. Calls have a thread apart from the peer's, and HTTP streams another.

| Share | MiB | Beyond it |
|---|---|---|
| Connections, each with one small request | 352 | They wait |
| Batches, and other bodies that take over 20 KiB | 64 | They wait, unread |
| Streams at 96 KiB each, WebSockets at 3 MiB, showdowns, and states that are being read. The read-only token leaves the last 16 MiB | 320 | 429 |
| The one snapshot that is being stored | 256 | The next waits |
| Snapshots that are being downloaded, one copy of each | 256 | The game's download breaks others off. A spectator's breaks off those that have stalled for 10 s, or gets 429 |
| What streams share: encoded events, and what was read ahead | 32 | The oldest is dropped |
