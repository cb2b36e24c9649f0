# 4303. Moves share the outbox's syncs

## The problem

`play` synced each move before it returned. On a disk with 2 ms syncs, one thread could thus make under 500 moves a second, with no time left to draw.

| Option | Verdict |
|---|---|
| Callers wait for a shared sync | Rejected. A game plays from one thread, so there is nobody to share with |
| One sync at the end of each frame | Rejected. A frame then waits for the disk, and a program with no frames has no such moment |
| Wait only if no sync is under way | Rejected. No caller could tell which promise it had |
| Write in the call, and sync on a thread | Chosen |

A move is in the file when `play` returns, so only a power cut can lose it, and only until its sync ends. It is not sent before then. So the world never has a move that the outbox could forget, and every outcome is of a durable move. `flush` gives the old promise to a program that needs it. Commitments are rare, and still wait.

After a failed sync, Linux may drop the pages and let the next sync succeed. So the file is never synced again, and no later move is sent until the whole outbox has been written anew. The seeded test's disk fails in that way.

## Measurements

`strace` added 2 ms to every sync, the peer's too, while a session with 100,000 entries made 20,000 moves at 2,000 a second. These are single runs on a busy machine, and the first had one core where the others had three.

| | Took | The screen's time for a move | Frames' p99 and longest |
|---|---|---|---|
| Before, in Node.js | 78.5 s | 3,924 µs | 67 s |
| Node.js | 10.1 s | 55 µs | 8, 32 ms |
| Rust | 10.1 s | 28 µs | 6, 7 ms |
| Python; C# | 10.8 s; 10.4 s, with the check of the state | 76; 73 µs | 9, 18 ms; 11, 24 ms |

The file is still written anew within a call, with two syncs, after each MiB of moves.
