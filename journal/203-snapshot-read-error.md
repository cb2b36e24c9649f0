# 203. One read error deleted a confirmed snapshot

**How it showed.** After one failed read at a start, or one run under `sudo`, a confirmed snapshot was deleted. A failed read while the game fetched it gave 404 from then on (real daemons, 4 of 4 each).

**Cause.** The store took every I/O error for damage.

**Fix.** One rule now holds for every file: an error fails that start or call, names the file, and changes nothing. The call gets the code `disk`. A first cure answered "none", which tells a game to start from nothing. A file whose header is wrong is set aside, and only unfinished drafts are deleted.

**Tests.** `scripts/disk-faults/faults.py snapshot-read-error snapshot-get-error snapshot-after-sudo`, and `sweep.py`.

**Cost.** A snapshot that stays unreadable blocks the start until it is moved away.
