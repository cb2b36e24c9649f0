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

[The benchmarks](../docs/benchmarks.md#games) have the frames of 36 sessions. Their p99 were 3 to 13 ms at every size, where native rules had had frames of 341 ms at 100,000 entries and seconds in a patch. The longest frame passed 16 ms in 9 of the 24 runs with no patch, and reached 49 ms. With a patch it passed 50 ms once, at 103 ms in Python.
Those do not follow the size, and the machine's load is the likely cause, but no quiet run has shown that. One cause was ours: `activate` validated the module within the call, and a run in Rust, in the dev profile, had a frame of 44 ms. The rules' thread does that now.
