# Snapshots that were being written at a stop deleted the confirmed ones

**Found by** an independent model that tested the API, on real daemons.

**How it showed.** A game handed over several snapshots without waiting, and stopped its peer. Six had been confirmed, and the next start had none.

**Cause.** Each write deleted an older file as soon as its own was written, although a file counts only once the log lists it. The writes also went on after the directory was free. A second snapshot at one position overwrote the listed one in the same way.

**Fix.** Changes of the store take turns. A file that is replaced only stops counting, and is deleted once the log has synced a list without it. A second snapshot at one position has a second name until then. At first it kept that name, which broke a script that lists the folder. A stop closes the store before it frees the directory.

**Cost.** Snapshots are written one at a time.

**Test.** `every_listed_snapshot_outlasts_writes_that_the_log_never_came_to_list` and `a_store_that_is_closed_leaves_the_directory_to_the_next_run`, in `disk/snapshot_store.rs`.
