# Recognising a copied folder, and a second founding

A world bears one rollback that nobody notices. Every one that is noticed leaves that budget alone, since the
seat then votes as blank. A backup is consistent in itself, so the evidence has to be something that it does not carry.

| Evidence | Catches | Kept? |
|---|---|---|
| The inode and time of birth of a file, written inside it | `cp`, `rsync`, archives, cloud saves, a new machine | Yes. The file is made anew at each start, so a backup of an earlier run that is poured into the existing files shows too |
| How far the log was synced, in that same file | A log that was restored alone | Yes. It is written after the log's sync and not synced itself, so no crash looks like a copy |
| The same, in a file elsewhere | Snapshots of a file system or a virtual machine | As an option. Only the operator knows which volume is not restored, and a library should not litter a home directory |
| The file's time of last change | Also a backup of this run, poured into the files | No: `chown -R` and `chmod` change it, and containers do those at each start |
| The path, or the machine's ID | A move | No: renaming is harmless, and a backup comes back to the same place |

The finding goes into the log as a note before the stamp is renewed, so a second restart cannot launder it. The note
also voids the nonces of earlier runs, which went on to write to the original. The exhaustive search of the fence
(`council/tests/restarts.rs`) now restarts from such copies, and allows them no false memory.

## The way out

A blank seat counts only if every seat signs and about half have their logs. One friend of two or three who moves
to a new machine needs nothing. A lone host, or a whole world that is moved, would hold for ever. Nothing in the
files can tell a move from a restored backup, and a time-out would undo the whole point, so the peer holds and
names `--trust-folder`. That makes the log an ordinary one again, on the user's word.

The fuzzer found a lone seat that holds for ever because some peer claimed a later head and never proved it
(seeds 2003477 and 2004311). We first let such a claim lapse after 30 s, and took that back: a founder that is rolled
back, hears of the real world and then loses its line would start a second one. Whoever can make that claim could also
join and go silent, so lapsing protects little. `--trust-folder` overrides the claim instead.

## `--found`, twice

| Option | |
|---|---|
| Put the founder's key in the world's ID | The only way to make it impossible. But `world new` would then need the data directory, and scripts call it without one |
| Demand the owner's key | It is meant to stay offline, and a second founding by the owner is the likeliest kind |
| **Append the founder to the file, under a lock** | Kept. It also stops a founder that has lost its log and still has `--found` in its service file |

A copy of the file from before the founding cannot know. It warns, if no owner's key lies beside it; so does a file that cannot be written.
