# 902. Events were sealed before a trusted seat's hello

**How it showed.** Simulated, and left by [745](745-a-second-restore.md). The seats restarted while a follower published. It delivered an event before it knew of the trusted start, and so would have passed a stale reader.

**Cause.** The word is in the seat's hello, which is for the round under way. Earlier rounds may still be open.

**Fix.** Until its hello is sealed, a trusted seat leaves events out of the sets that it makes itself. Their publishers stamp them again. Runs of 40 in which an event came first:

| Seats | Trusted | Before | Now |
|---|---|---|---|
| 1 | 1 | 1 | 0 |
| 2, 3 and 5 | All | 8, 2 and 2 | 0 |
| 2 | 1 | 8 | 1 |
| 3 | 2 | 2 | 2 |

**Test.** `a_guest_delivers_no_event_before_it_knows_of_its_hosts_trusted_start`, in the stories' `old_copies.rs`.

**Cost.** Some events go again, until the world has sealed its first trusted start. The longest wait for the first event did not change in those runs. The protocol is the same.

**What is left.** Among several seats, a round may be contested, and a suggestion or an earlier lock then brings events in.
`known_issue_a_guest_delivers_an_event_before_it_knows_that_one_of_its_hosts_was_trusted` shows that.
A seat cannot refuse a set that is locked. Nor can the hello be made sure of the first round, since the others may have voted there already.
A guest could make bare positions wait whenever a proof has the votes of restarted seats. That would stop such readers after every ordinary restart, and for as long as the world then holds, so it was not built.

[1024](1024-one-opaque-place.md) has since replaced this, and says what is left now.
