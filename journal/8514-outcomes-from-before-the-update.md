# 8514. After the update, a repeated move had no outcome

**Found by** an independent model that tested the change to ledger version 4.

**How it showed.** A move was taken under 82cbe12b, and a snapshot followed. After the update its repeat was answered as unknown, although the same daemon's news had the outcome.

**Cause.** That release stored no outcomes, and found them by opening at an older snapshot. [The copy that now tells that news](8501-a-daemon-opened-at-an-old-snapshot.md) noted none.

**Fix.** It notes them once it has reached the game's own cursor, and a repeat that finds no outcome waits for that.

**Test.** `a_repeated_move_from_before_the_newest_snapshot…`.
