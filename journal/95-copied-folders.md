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

## Files and copies in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### Files

| File | What it is | If it is lost |
|---|---|---|
| `FILE` (secret) | The world's settings and invitation | Copy it from any player |
| `FILE.owner-key` (secret) | The owner's key. Keep it offline | Nobody can act as the owner |
| `DIR/world.toml` (secret) | The same file, for `host` and `join`. A host has the owner's key beside it | Join again with a ticket |
| `DIR/identity` (secret) | This peer's key. A log is refused with any other | Restore it, or move `log` away and join again |
| `DIR/vote-key` (secret) | The key for its votes. It is erased when the peer has left, so keep it out of backups | The peer leaves and joins again with a new one, and is a silent seat until then |
| `DIR/certificate` | The owner's certificate, in a world that needs one | Ask the owner again |
| `DIR/api-token` (secret) | The API's token, kept across restarts | The next start draws a new one |
| `DIR/api-read-token` (secret) | A token that can only read | The same |
| `DIR/log/` | Delivered events, their proofs and this peer's votes. `log/past` has history that was fetched afterwards | The peer catches up from others |
| `DIR/stamp` | How the peer recognises a copy | The folder counts as a copy |
| `DIR/lock`, `.writer`, `.claim` | Which process has the folder | The next start writes them again |
| `DIR/stream` | Which positions a recovery has made ambiguous | Only the recoveries in its log count |
| `DIR/timed` | That a game may have had a wake-up since the last event | After a recovery, a game may not be told that a wake-up was given up |
| `DIR/spare-checkpoint` | A second copy of the last checkpoint, in a world of up to 48 voters | The next start writes it again |
| `DIR/log-edge` | The checksum of the last position that the log has dropped | A reader at that position may have to load a snapshot |
| `DIR/snapshots/` | The game's newest snapshot, and up to three others | They are fetched when needed |
| `DIR/modules/` | Every module of rules that the peer has had | They are fetched from other peers. If none has one, start the peer with it as `--game` |
| `DIR/has-game` | That a session has used the folder, so the log keeps all that follows a snapshot | The next session writes it again |
| `DIR/archive/` | Earlier snapshots, and that the peer keeps its whole log | The next start without `--archive` drops old events |
| `DIR/desync/` | Both states of a desync | Nothing. Delete them when you like |
| `*.aside` | Damaged history, snapshots and modules, which the peer has set aside | Nothing. Delete them when you like |
| `DIR/cursors.json` | Named cursors, and the world that they are of | Their consumers start over |
| `DIR/outbox-*` | A game's moves that have yet to be settled | Those that were not sent never happen. None is doubled |
| `DIR/handovers` | The proofs for old tickets, up to 40 MiB | Fetched again in a small world. Otherwise older tickets need another peer |
| `DIR/way-back` | A checkpoint, the trustees' name and 16 members, for a start with no log | Written again once the peer is live |
| `DIR/way-in` | The contacts and the checkpoint that a start was last given, for a restart before the peer has joined | Give them again, if it has not joined |
| `DIR/world-id` | The world that the folder belongs to | Written again at the next start |
| `DIR/address` | Its last UDP port, its relays and its contacts | It may come back on another port |
| `DIR/gateway-port`, `DIR/gateway-ports` | The port for clients, and those that the router has opened for it | Older links may not lead to this peer |
| `DIR/addresses.json` | The bound addresses and process ID | Written at each start |

Secrets are created with mode 0600. Never run two copies of one data directory: they would be one
member that contradicts itself.

### Moving and restoring a folder

An old copy of a log may have forgotten votes, and looks just like a good one. So a peer notices when
its folder is not the one that it last wrote: copied, moved to another disk, or restored in whole or in
part. It says so in its log and as `is_copy` in its status. Until the world has gone on with it, its votes then count only if every seat
votes and about half of them have their own folders.

| Case | What to do |
|---|---|
| The world is running, or the other members come back with their own folders | Nothing. If addresses have changed, give it a contact or a ticket with `murmuration roots` |
| You moved a stopped peer, and it holds: a lone host, or most of a world at once | Start it once with `--trust-folder`. Nothing is lost. Delete the original. From then on readers must resume after places, not bare positions |
| A lone host restores a backup | The same. What it accepted after the backup is lost, and those positions are used again. A game that has read past the backup's end is told. If others have joined since, give it one of them as a contact instead |
| Other members are gone for good, or the backup has no `vote-key` and the world needs its vote | Start the newest copy as it is, and use it for the owner's recovery |

Renaming a folder or changing its permissions is no copy. A newer log that is put back after an older one has run is one. A file system that renumbers its files when it is
mounted, such as FAT on Linux, makes every start look like a copy. Where files have no time of birth, so does a change of the permissions of the file `stamp`.
The peer writes that file anew every 3 s, which takes two syncs, and stops if it cannot.

On a network share, the locks of files keep a second machine out. Without locks, as on NFS with `nolock`, a second peer is refused if it sees the log grow. Otherwise it takes the folder over, and the first stops at its next write.

### Damaged files

`murmuration log verify --data DIR` checks a stopped peer's log and changes nothing. A torn tail,
from a power cut in the middle of a write, is repaired at the next start.

| Trouble | What the peer does | What to do |
|---|---|---|
| A read fails | Fails that start, call or stream, and names the file. The daemon first tries a stream again for 60 s. It deletes nothing and concludes nothing | Try again. If a segment of old history or a snapshot stays unreadable, move that file away |
| A write fails, also to the stamp or the counter file | Stops before it confirms anything more | Free some space or lower the retention, or mend the disk. Then start it again |
| Damage before the log's last checkpoint | Renames the segments up to the next checkpoint to `*.aside`, and goes on. Readers of that part get a `lost` gap. If the damaged stretch held no event, only that is renamed, and there is no gap. Retries of keys from before the damage are unknown for up to ten minutes | Nothing |
| Damage after it | Stops, and changes nothing | Move `log` away and join again. For a lone host, see below |
| The log has lost its end, as when its last sector is zeroed | Drops the broken record, warns that more had been synced, and counts as a copy. It fetches the rest from other peers | Nothing. A lone host restores a backup, or gives up that end with `--trust-folder` |
| Another peer's log | Does not start, and changes nothing | Move `log` away and join again |
| A log of a format that it cannot open | The same | Migrate it, or start the later release that wrote it |

A lone host has no other peer to fetch its log from, so it restores a backup, or gives up what follows the damage:

1. Move away the damaged segment, and those after it.
2. If that leaves no checkpoint, as with the first segment, keep a copy of the damaged one and cut it off instead, at the byte that the message names (`truncate -s BYTE FILE`).
   If that is byte 40 or earlier, the first checkpoint is gone, and only a backup or another peer can bring the world back.
3. Start with `--trust-folder`.
