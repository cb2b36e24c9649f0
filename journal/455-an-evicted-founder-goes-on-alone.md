# 455. A founder's old disk went on alone beside its running friends

**How it showed.** With real processes (`audit/ordeal old_founder`), a founder went back to a snapshot from when it was alone, after a reboot and once its two friends had evicted it.
It was live after 3.4 s, and gave 1,275 receipts for positions that were taken. The friends ran and could reach it, and after 97 s nobody had noticed.

**Causes.** Such a disk names nobody to ask. It waits 2.5 s for a call, and the friends called a former member once in 30 s or more. Once it had sealed a round, nothing that they could send proved anything to it.

**Fix.** ([510](510-an-old-council-goes-on-beside-its-friends.md) has since widened this to small councils, and changed what is signed.) The ledger remembers the last four peers that were the only seat. While one is off the roster, two members call it twice a second, so it hears of the world in time and catches up.
When its time alone ends, a peer also signs that, and the ledger keeps this *abdication*. It goes with each call, and to a peer that is on the roster while the world stalls.
A lone seat that is shown its own abdication of a later round holds, or stops as `diverged` if it has already sealed rounds in the place of those.

| Other option, on paper | Why not |
|---|---|
| Stop on a later head, or on another checkpoint's hash | Any holder of the invite could claim one, and stop the seat for good |
| Show it one of its old proofs | It cannot tell a proof that it has forgotten from one that it no longer retains |
| Show it the parcel that sponsored a friend | That may never have been sealed |

**Tests.** `friends_call_an_evicted_founder…`, the two `an_old_disk_that_has_gone_on_alone_stops…`, and `a_founder_that_is_alone_again_is_not_stopped…`, in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs).

**Cost.** A new change, a new message and a field of the ledger. For as long as a former lone seat is away, its last address gets up to four knocks a second.
A lone seat that trusts a backup from before its friends came is stopped when they reach it, and must join them or make another world.

**What is left.** Friends that are off, or cannot reach it, cannot warn it in time ([363](363-every-disk-that-had-an-event-goes-back.md)). Nor can those that have restarted since they last met it, for long, because [knocks at an address that has never answered](../crates/murmuration/src/net/backoff.rs) grow rare.
They stop it later, unless it has seated another friend by then. A seat that crashed for good just as its time alone ended has signed nothing.
