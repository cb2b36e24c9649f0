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

RESULTS
