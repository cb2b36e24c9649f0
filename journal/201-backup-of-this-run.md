# 201. A backup that was poured into the same files passed for the original

**How it showed.** A running host's folder was copied, and later copied back with `cp -r`. The host said `is_copy: false`, and gave an accepted event's position to another (real daemons, 3 of 3).

**Cause.** The stamp was made anew only at a start, so a backup of the latest run named the very file that it was written into.

**Fix.** The stamp and the counter file are made anew at the first sync after each 3 s. If that fails six times in half a second, the peer stops. A backup from the last 3 s of a run, and a snapshot of a whole file system, still need a counter file: the folder then holds all that the original did at that moment.

**Tests.** `scripts/disk-faults/faults.py backup-of-this-run`.

**Cost.** A file's sync, a rename and a folder's sync every 3 s on the log's thread, also in an idle world, and twice that with a counter file. It was not run on Windows.
