# 200. A founder that had lost its log began a second history

**How it showed.** With a world file that could not be marked, as under the shipped systemd unit, and `found` left set, a founder whose log or folder was gone went live alone. It gave receipts for positions that held other events at its friends (real daemons, 4 runs of 4).

**Cause.** Founding was a setting of every start, a failure to mark the file only warned, and nothing in a world's identity named its founding.

**Fix.** Founding is now one step: the first checkpoint is synced, and then the file is marked, before anything is sent or answered. A start refuses to found if the file is marked, cannot be marked or came as text, or if the folder has run in the world. A contact to join through overrides `found`.

The founding also gets a name, [a hash of its first checkpoint](213-a-made-up-world.md). The ledger, the file, tickets and each handshake carry it, so founding with a copy of the file from before makes another world. Links, tickets, logs and checkpoints of the two refuse each other, and so does a bookmark, by its checksum. If such a copy lists lasting contacts, the founder asks them first, and refuses if one shows a founding.

Two things were tried or weighed, and dropped. Refusing only in a folder that has run misses a folder that is gone. Hashing the name into the world's ID would lock out peers whose file was handed out before the founding, and void certificates that the founder itself needs. Such a peer takes the name from its first checkpoint instead.

No start can tell an unmarked copy and an empty disk from a first start if no member answers. It then makes another world, whose positions begin at 1.

**Tests.** `games/founding.rs`, `a_newcomer_starts_from_no_checkpoint_of_another_founding`, and `scripts/disk-faults/faults.py founder-loses-its-log founder-loses-its-folder`.

**Cost.** The systemd unit cannot found, so that is done once by hand. A `WorldFile` from text cannot found. Ledgers, tickets and handshakes grow by about 16 bytes. Founding waits 3 s if the file lists other lasting contacts.
