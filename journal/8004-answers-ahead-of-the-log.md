# 8004. A status and a ban's answer were ahead of the log

**Who found it.** Two tests with real daemons failed now and then, and had been made to wait ([5820](5820-leaps-under-faults.md)). A model that read those changes saw that the faults were the product's.

**How it showed.** A status said `diverged` before the recovery was synced, so after a kill `repair` found nothing to do. A ban was confirmed once it was sealed, and a kill could leave this peer's log without it. Changes of the settings and of the voters had the same race.

**The fix.** A peer whose rounds were given up still stops at once, but says `holding` until its log has the recovery. Conflicting proofs are shown at once as before, since no repair depends on their note. An owner's command is confirmed once the log reaches the round that settled it. Each costs one sync.

**A wrong first try** also held back `stands_through`. A session reads that as soon as its stream ends, and took its absence for conflicting proofs. An existing test showed it.

**The tests.** Two stories in [`owner.rs`](../crates/core/tests/stories/owner.rs) freeze the disk at that moment. The two daemon tests have lost their waits again.
