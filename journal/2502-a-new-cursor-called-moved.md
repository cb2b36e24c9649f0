# 2502. A new cursor was called moved

**Found by** an independent model that tested the API and the commands, on real daemons.

**How it showed.** After 256 deletions in a folder's life, deleting any cursor made the first commit of any new one fail with `cursor_moved`.

**Cause.** All unlisted names had the generation of the last deleted name that was forgotten, which rose with each deletion.

**Fix.** An unlisted name is given the latest generation, and its commit counts with any from the forgotten one on. Its own deletion would have a later one, and is either listed or has taken the forgotten one past it.

**Cost.** If two readers create one cursor at once, and another name is deleted between their reads, the second gets `cursor_moved`. Over 256 deletions between a read and the first commit still do so.

**Test.** `deleting_other_cursors_never_moves_a_new_one` in [`cursors.rs`](../crates/cli/tests/daemon/cursors.rs).
