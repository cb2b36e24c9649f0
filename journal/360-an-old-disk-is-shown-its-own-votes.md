# 360. An old disk is shown its own votes

**How it showed.** Two of three friends quit, and the third played on. Its disk went back to a snapshot, and all three started. All said `live`, and an accepted event's position went to another. One old disk and one empty one did the same.

**Cause.** The old disk replayed proofs with its own signature, of which its log had no vote. Votes are synced before they are sent, so that proves the log old. Nothing looked, and the seat went on signing `Restarted`.

**Fix.** `peer/memory.rs` looks at every checked certificate, of prevotes too, and at every replayed proof. A seat that finds a vote which its log lacks marks the log as a copy, durably, and is blank until its fence.
The search of one seat checks that no intact log can raise this alarm.

**Tests.** `old_copies::a_seat_that_is_shown_a_vote_which_its_log_lacks…`, and the lab's `cases::old_disks`.

**Cost.** A world whose quorum has gone back now holds for its owner, even if the other seats happen to have everything: nobody can know that. A lone seat holds until its folder is trusted, unless the owner has set `rollbacks` above 0.
[361](361-two-old-disks-outvote-a-seat-that-remembers.md) has the figures for both changes together.
