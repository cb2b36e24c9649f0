# 4301. The store's tree, and what a move costs

## The problem

The host's store must be ordered, have a root that follows from its entries alone, and give a copy for one pointer. Players choose its keys.

| Option | Verdict |
|---|---|
| A treap with hashed priorities | Rejected. About a million hashes find 1,000 keys that form one chain, and every other key between them then lies under it |
| An AVL or B-tree | Rejected. Its shape depends on its history, so a snapshot would have to store the shape |
| A trie of the keys' hashes | Rejected. It has no order, and `next` needs one |
| A crit-bit tree | Chosen, as in the trial. A key of n bytes lies under at most 9n forks, whatever the other keys are |

Chosen keys can still make a path of 9,000 forks, and the trial's tree recursed. This one never does, even to drop itself, and a test uses the deepest tree on 64 KiB of stack. A rule pays for each fork that it passes, so a deep path costs its user and no one else.
Each fork has its entries' count and bytes. So counting a table, skipping to a page, deleting a table and checking the state's limit each cost one descent.

## Measurements

All are release builds without link-time optimisation, on three cores of a machine with two to four times as much work as cores. The aims were 10 µs for a rule in Rust and 60 µs in JavaScript at 100,000 entries, frames of 16 ms at most, and 50 ms with a patch.

| µs a move, in three runs | 100 entries | 100,000 | 1,000,000 |
|---|---|---|---|
| Rust | 10.4, 6.3, 6.4 | 10.5, 11.5, 10.9 | 15.2, 14.9, 15.0 |
| JavaScript | 21.1, 15.2, 15.4 | 20.8, 20.7, 20.8 | 24.5, 24.6, 23.7 |

Rust misses its aim by a tenth, and hashing adds 1.4 µs. The trial took 5.7 µs with postcard and no checks. About 4.5 µs go to the tree at 100,000 entries, where a profile shows descents, and the copying and freeing of 17 forks.
Copying a fork counts an owner of its other side, which misses the cache. Reading all those counts first, so that the misses overlap, gave 11.3 and 12.0 µs against 11.7 and 12.4 in the dev profile, and was slower in one run of two at a million. It was dropped.
Changing the tree in place, with a log to undo, was not tried. A screen's copy shares the lower forks anyway.

The last section has the frames of 36 sessions. Their p99 were 3 to 13 ms at every size, where native rules had had frames of 341 ms at 100,000 entries and seconds in a patch. The longest frame passed 16 ms in 9 of the 24 runs with no patch, and reached 49 ms. With a patch it passed 50 ms once, at 103 ms in Python.
Those do not follow the size, and the machine's load is the likely cause, but no quiet run has shown that. One cause was ours: `activate` validated the module within the call, and a run in Rust, in the dev profile, had a frame of 44 ms. The rules' thread does that now.

## On a quiet machine

[The benchmarks](6601-benchmarks-of-many-commits.md#games) have later runs on a quiet machine. Rust still misses 10 µs, with a median of 10.7. The load did explain most long frames: 6 of 72 runs had one over 16 ms, all while drawing `predicted`, and no patch had one over 11 ms.
A real swarm with a module was slow in two runs of three, which is not traced. The simulator, with events as large and no game, had a p99 of 622 to 673 ms on the same seeds.

We ran those seeds again at `be19df22`, beside real peers with events as large and no game. Those had a p99 of 619, 625 and 623 ms, so the size is not the cause. With the game it was 628, 3,379 and 2,211, with 134 hung calls in the second, so it goes by the seed.
No seat had a slow round, and the core answered 99% of its calls within 624, 1,088 and 832 ms. The rest of the time thus passes outside the vote, in the API or in the harness.
One suspect is that every waiting `POST /v1/moves` wakes at each change of the game, on the API's thread. Another is that the allowances put moves off. Neither was tested.

These were the first figures.

These are release builds at or just before `df9f7b66`, without link-time optimisation, on three cores of an AMD EPYC that had two to four times as much work as cores.

A rule and its store take this long for a move, as medians of three runs of `cargo run --release -p murmuration-game --example rule`. Snapshots are written on another thread.

| Entries | Rust | JavaScript | Hashing, for each move | Writing a snapshot | Loading it |
|---|---|---|---|---|---|
| 100 | 6.4 µs | 15 µs | Under 0.1 µs | 24 µs | 74 µs |
| 100,000 | 10.9 µs | 21 µs | 1.7 µs | 27 ms | 0.1 s |
| 1,000,000 | 15 µs | 25 µs | 3.2 µs | 0.22 s | 1 s |

In [`bench/games.sh`](../bench/games.sh), one real peer's [session](../docs/game-layer.md) makes 2,000 moves a second for 10 s, in frames of 16 ms, and the final state is checked. A patch changes no entry, and brings a snapshot.
Each cell is one run, with the screen's time for a move, and then its frames' p99 and longest.

| Entries | The game | Rust | Node.js | Python | C#, under Mono |
|---|---|---|---|---|---|
| 100 | Draws `state` | 17 µs; 4, 8 ms | 49 µs; 7, 9 ms | 66 µs; 9, 13 ms | 46 µs; 6, 10 ms |
| | Draws `predicted` | 40 µs; 5, 9 ms | 101 µs; 10, 25 ms | 96 µs; 11, 27 ms | 78 µs; 9, 12 ms |
| | Is patched | 18 µs; 3, 6 ms | 39 µs; 5, 8 ms | 66 µs; 10, 23 ms | 53 µs; 7, 20 ms |
| 100,000 | Draws `state` | 31 µs; 5, 6 ms | 40 µs; 6, 10 ms | 65 µs; 8, 49 ms | 57 µs; 8, 9 ms |
| | Draws `predicted` | 64 µs; 7, 10 ms | 89 µs; 7, 11 ms | 128 µs; 12, 45 ms | 91 µs; 10, 13 ms |
| | Is patched | 28 µs; 4, 9 ms | 49 µs; 7, 32 ms | 80 µs; 10, 103 ms | 74 µs; 10, 22 ms |
| 1,000,000 | Draws `state` | 31 µs; 5, 11 ms | 84 µs; 11, 17 ms | 70 µs; 10, 14 ms | 70 µs; 10, 22 ms |
| | Draws `predicted` | 73 µs; 8, 29 ms | 119 µs; 11, 15 ms | 130 µs; 11, 34 ms | 125 µs; 13, 43 ms |
| | Is patched | 40 µs; 7, 15 ms | 67 µs; 8, 11 ms | 93 µs; 13, 39 ms | 85 µs; 12, 13 ms |
