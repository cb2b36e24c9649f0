# 4000. A second machine on a share was not refused, and a rename replaced a link

**How it showed.** On real daemons, with two `bindfs` mounts of one folder standing in for NFS. A host's replacement started beside it, and 26 of 58 accepted events were gone, or the log no longer opened.
And a `--counter-file` that was a symbolic link became a plain file on the peer's own volume, so a rollback went unnoticed and a position was used twice.

**Causes.** [210](210-lock-removed.md) locked the directory, and guessed that NFS refuses that. Linux's NFS grants it, for one machine. And a rename replaces the link that it is given.

| Lock | Why not |
|---|---|
| The file `lock` alone | 210: people remove it |
| The directory and `lock` | On a share, removing `lock` lets the second machine in, and a refusal is just when people try that |
| `identity`, which nobody removes | Locks are mandatory on Windows and SMB, so backups and `murmuration id` could not read it |
| Watching the stamp for signs of life | A peer that is paused or holds writes none, and every start after a crash would wait |

**Fix.** A process takes the directory, `lock` and `.writer`, and any that is held refuses it. A start, `repair`, `log verify` and `doctor` share that code. Whatever replaces a file first follows its links, even to a file that is not there yet.

**What is left.** A share that passes on no locks, such as NFS with `nolock`, protects nothing. Real NFS and SMB were not run.

**Later.** [4850](4850-a-share-with-no-locks.md) takes this further.
