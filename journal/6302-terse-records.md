# 6302. Terse records

**The problem.** With [early ends](5400-rounds-that-end-early.md), four real daemons wrote 884 bytes for each event of 40 at 20 a second, where they had written 427. A round cost about 590 bytes besides its parcels, and held about one event.
Its three records named the set's hash six times, and each had a label of 25 bytes. Three frames and three marks take 96.

| Option | A round's bytes, by counting | Why not |
|---|---|---|
| Drop a proof that a later one implies | 485 | A vote names the chain of two terms before, so no proof is redundant when it is written |
| Rewrite closed segments without their votes | 200, in the end | It writes everything twice, changes the checksums that link segments, and stalls the log's thread. Backups count on segments that only grow |
| Leave out the certificate behind a lock | 485 | A restarted seat may have to show it |
| Compress each record against the last | 375 to 410 | A new dependency, and it cannot derive a hash |
| **Write only what the set does not imply** | 305 | Chosen |

A record is terse only if its round went the usual way, and is otherwise written as before. The writer makes each certificate again and compares it, so nothing depends on a guess about the vote.

**The format** is 11, and a log takes it with the first block that ends early. Such a world has ledger version 3, so no earlier release could follow it. Every other log keeps its bytes.
The last segment's header is rewritten for that. A new segment would have been simpler, but would have moved the numbers by which people and tests name segments.

| A peer's bytes of log for each event of 40, among four real daemons | 5 a second | 20 | 80 | Idle, in bytes a second |
|---|---|---|---|---|
| `01a52e50` | 1,081 | 412 | 138 | 334 |
| Early ends, from 5400 | 1,762 | 884 | 465 | |
| Terse | 964 | 572 | 355 | 309 |

The first and last rows are one run of 12 s each on a very busy machine, which may have held the tempo down. Idle wake-ups were 43 and 46 a second, and packets the same.
So a busy small world still writes more than it did, since most events now have a parcel and a round of their own.
