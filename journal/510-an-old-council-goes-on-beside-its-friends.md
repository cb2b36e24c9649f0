# 510. An old council goes on beside its running friends

**Open.**

**How it shows.** With real processes (`audit/ordeal old_heirs`), two peers went back to snapshots from when they were the only seats, after a reboot and once three later friends had evicted them.
They were live after 3.4 s, and gave 1,039 receipts for positions that were taken. The friends ran and could reach them, and after 95 s nobody had noticed.

Where one of the two was the founder (`old_pair`), they sealed 48 empty rounds of their own, learned that their folders were copies, and held for the 90 s that the trial waits.
Their status said that only the owner's recovery could reopen the world, which would overrule the true one.

**Cause.** Their disks name nobody else to ask. [455](455-an-evicted-founder-goes-on-alone.md) has members call and stop only a peer that was once the only seat.

**Not tried.** The same for all seats of the last few small councils. Unlike [363](363-every-disk-that-had-an-event-goes-back.md), peers that know of the rounds are in reach, so a design could tell.

**Test.** `known_issue_two_evicted_seats_go_back_to_their_own_council_beside_running_friends` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs).
