# 9600. A discarded ban came back, and a banned key kept its account

**Found by** independent models that tested the guards ([8602](8602-the-owners-discarded-words.md), [2019](2019-a-ban-left-a-key-its-account.md)).

**How it showed.** After a recovery any player could publish a discarded ban, and every game took the account away. Any member could also have the ledger seal it again.
And a banned key that was let in again kept its old account, if no session had seen the ban or the key first showed its proof afterwards.

**Cause.** A ban names no history. Games kept only the bans of keys that had an account at that moment, and only a run that had delivered a ban had its signature.

**Fix.** There are three rules.

- A history's name is the date of its recovery, on the clock that also dates bans. From ledger version 4 and ABI 2, a ban that is dated before the last recovery is not taken. The owner is told to sign it again, which `world ban --data` and `Node::ban` do by themselves.
- From ABI 2 a game keeps every ban that it is shown, so sessions show each at once. 8602 had dropped the first rule for want of this one.
- From version 4 the ledger keeps each ban's signature, so any session can show it at any time.

| Other cure, weighed on paper | Why not |
|---|---|
| A ban that signs its history | `--print` has no peer to ask, and it is a new kind of change |
| The ledger voids an event that shows a ban which it lacks | It is exact. But the ledger would have to join pieces and read the game's envelope, and an honest program that echoes such bytes would sign them again for ever |

**Cost.** Each ban takes up to eight events and about 45 bytes of the record in every topic, and about 135 bytes of each checkpoint. After a recovery that was signed on a clock that was ahead, bans carry that date, and can be lifted only once it has come.

**What stays.** Rules of ABI 1 must replay as they ran. If no game has been shown a ban by the next recovery, none ever is, so the owner repeats a ban from the last second before a halt, from a time with no session, or from before a patch that brought ABI 2 or a topic. A discarded ban that was dated ahead, past the recovery, still counts.

**Tests.** `a_ban_counts_only_if_it_is_no_older_than_the_last_recovery`, `no_member_can_bring_back_a_ban…`, `nor_does_a_key_get_it_that_first_shows_its_proof_after_the_ban` and `so_does_a_ban_that_no_session_has_seen_before_a_restart`.
The first was an expected failure whose history was named 7, which is no date after its ban. It now names a real one.
