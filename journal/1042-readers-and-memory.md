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
