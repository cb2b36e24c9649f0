# 5702. A slow swarm with a module, and long frames

All runs are real processes in the dev profile, on four cores of a machine that had two to four times as much work as cores. Each figure is one run unless it says otherwise.

## The slow swarm

With a module, 50 peers had a p99 of 628, 3,379 and 2,211 ms by the seed, while the core answered as quickly as ever ([4301](4301-the-store.md#on-a-quiet-machine)).

Both suspects were wrong. A call waits on the game's board only once its event is accepted, so few wait at once. The moves take about 300 million steps a second, which never lowers the common pool.

**The load began before the peers had their rules.** With `--genesis` all start at once, only the founder has the module, and the harness waited only until they were `live`. A move waits for its peer's game before it is published, which the core does not count.

| 20 peers, 200 moves a second | Live at (s) | Module fetched at (s) | The core's p99 (ms) | The call's p99 (ms) |
|---|---|---|---|---|
| Seed 62002 | 5.0 | 5.7 to 6.8 | 608 | 610 |
| Seed 62001 | 5.0 | 6.7 to 7.9 | 784 | 1,469 |
| Seed 62001, waiting for the games | 7.0 | 7.1 to 8.2 | 736 | 746 |

The harness now counts a peer as in only once its game is ready. To give every peer the file would also have worked, but no newcomer would then have had to fetch it.
That mends the measurement, and not the spreading: the founder takes 6 to 7 s to give out the first copy of 1 MB on a line of 50 Mbit/s, and the rest follow within about a second. Why so long was not traced. The runs of 50 peers were not repeated.

## A peer's share of a core

Six peers at 2,000 moves a second took 32% of a core each, and 14.5% with plain events. The rules' thread had 38% of a peer's samples, of which about two fifths were the module's own code. The thread that posts the news had 8%, and its largest part was freeing old states.
The daemon kept a state for each move, although only a program with a screen looks at those. It now keeps one for each batch.
A peer then took 28%, against 14.6% with plain events. That build also had mimalloc, and the two changes were not timed apart.

## A rule in Rust

It takes 10.7 µs at 100,000 entries, where 10 was the aim. About 4 µs are the module's, and most of the rest are cache misses on the way down the tree.
A rule's first 16 writes were made in place with a log to undo them, so that a path is copied only while a screen holds it. Three runs took 11.5, 11.7 and 11.3 µs, against 11.7, 15.8 and 11.2. It was dropped.
The lower forks are copied for the screen anyway, and the upper ones are in the cache. Wider forks would save misses, and were not tried.

## Long frames

The worst gap was C# drawing `predicted` at a million entries, with one frame of 26 to 40 ms in each run.
A wrong guess was that the screen starts its own instance of QuickJS there. With one that the engine had started for it, the longest frames were 29 and 27 ms, against 33 and 39.
The long frame is the update that brings the first outcomes, and no other. It has no garbage collection, and it was 11 ms with glibc told to keep its freed memory, so the screen's thread probably waits while a heap is trimmed. That is not cured. With 67 MiB, C# had one such frame in two runs of three, of 52 and 46 ms, and no other language had one over 16 ms.
