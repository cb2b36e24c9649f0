# 800. A resumed follower said `never` of calls that it had had accepted

**How it showed.** Simulated. A follower's memory was copied with 12 keyed calls of 8,000 bytes in its queue. It had them all accepted, and was resumed from the copy 6 s later.
It looked six of them up as `never`, refused a retry, and then delivered them all. [640](640-a-resumed-machine-refused-an-accepted-call.md) had missed that.

**Cause.** As it replayed, it met a parcel of its own that it had not stamped, and gave up its calls. It remembered the keys of those in flight, but not of those in the queue.
Only a forgotten vote made a peer doubt its whole run, and a follower has no votes.

**Fix.** No run before a restart has a parcel past the fence. So such a parcel shows that this very run has gone on before, and the peer becomes another run, with a new nonce. Until its new fence, every key that it lacks is pending.
An ordinary restart meets its earlier parcels before the fence, and so does not loop. The log is not marked as a copy: a guest could replay a parcel of a lost run to a trusted host, which would then hold for good.

**A sibling.** A peer in its first run doubted no key, even after it had skipped rounds, which may hold the only sign of a resume. It now does, if it has been live.

**Not enough.** Remembering the queue's keys would need the last round in which the other run stamped them, which is not known.

**Tests.** `a_follower_with_its_old_memory_denies_none_of_the_calls_in_its_queue` in the stories' `old_copies.rs`, and `a_machine_with_its_old_memory_denies_no_call_once_it_has_skipped_rounds` in `keys.rs`.

**Cost.** A peer whose key runs in two places sits out a window each time that it sees the other's parcel.

**What is left.** Until it has replayed such a parcel, a copy knows nothing of calls that were made after it was taken, and denies them. And one whose timer does not jump may refuse a call before it has seen any sign.
In both cases its memory and its inputs are those of a peer that is merely cut off. To withhold these answers, every such peer would have to answer `unknown`, which was 640's first fix and broke a promise.
The tests are `known_issue_a_machine_with_its_old_memory_denies_a_call_that_was_made_after_the_copy` and `known_issue_a_machine_with_its_old_memory_refuses_a_call_that_expires_before_any_sign`.

**Why no cure keeps the promises.** Take a copy that is resumed and asked about a key before any packet reaches it, and the original at the moment of the copy, asked the same. They have the same memory, disk and inputs, so they answer alike.
The original must say `never` of a key that it was never given, and must refuse a call while it is cut off. So the copy does too. Only news from outside the machine can tell them apart:

| Source | Why not |
|---|---|
| A fresh word from a quorum, and a window of rounds, before each denial | It would be safe. But no peer that is cut off or overloaded could then deny anything, which is the fix that 640 had to undo |
| The wall clock, or the timer | A hypervisor may restore both, and a step of either is a sign already |
| A file on another disk, read before each denial | The copy has its own cache of that file, and few players have a disk that is not copied with the machine |

This is an argument. Nothing more was built.
