# 223. A crash could erase a peer's remembered port and contacts

**How it showed.** By reading: `address` was truncated and written in place, and a failed read counted as no file.

**Cause.** It was thought of as a mere hint, though a world that restarts at once needs it.

**Fix.** It is replaced all at once, and a failed read fails the start.

**Tests.** `the_old_hints_are_never_written_over_so_a_crash_leaves_the_old_or_the_new`.

**Cost.** One more sync for each change of address.
