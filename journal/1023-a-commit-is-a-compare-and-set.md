# 1023. A cursor's commit is a compare-and-set

**How it showed.** With real daemons and default settings, in four ways.

| What a consumer saw | Cause |
|---|---|
| It started over, committed 3, got 200, and later resumed at 26 with no gap | Its cursor was at 25 in a history of which the peer had not heard. Such a commit was stored unchecked, and earlier ones were then ignored |
| A delayed commit took its cursor from 25 back to 3 | The stored checksum was compared with the wrong history, and called given up |
| A stale commit replaced a good cursor, whose reader was then told `given_up` back to 0 | A commit's own checksum was never compared |
| A slow commit landed after `DELETE`, and the restarted reader skipped 22 events | Nothing told a commit from before the deletion from one after it |

The clients of Python and Node.js also threw the answer away, so they could not notice a commit that was ignored.

**Fix.** One check serves a new place and a stored one: the peer must have heard of its history, have delivered it, and find its checksum. A cursor goes back only if that check says `given_up`.
Each name has a *generation*, which changes when the cursor is deleted or goes back, and a commit counts only in the one that it names. With a generation, 200 means "stored", so a client has nothing to compare.
The check and the write are one turn, which lasts until the file is durable even if the caller hangs up.

| Other design | Why not |
|---|---|
| A version that every commit raises | A commit whose answer was lost would conflict with itself, and so would two that overlap |
| Compare with the last place instead | A deleted cursor that is committed to the same place again looks unchanged, and a cursor that does not exist has no place |
| Require the generation | Every program that commits over plain HTTP would break. Such a commit takes the generation of the moment its request arrives, which covers a slow body |
| Always answer an earlier place with 409 | The API promised that a delayed call gets 200 and the later place. It still does if it names no generation |
| One counter for the whole file | Deleting one name would refuse the first commit of another. Deleted names are listed instead, 256 at most, and the rest share the latest that was dropped |

**What is left.** A consumer that names no generation, and sends a commit after the deletion, creates the cursor anew. That is the very request of one that starts over.

**Cost.** A commit with a checksum reads the log once if its event has left memory. A client's first commit to a name is preceded by a read.
`commit` in Python and Node.js raises for an earlier place, where it did nothing.

**Tests.** [`daemon/cursors.rs`](../crates/cli/tests/daemon/cursors.rs), and "a commit that is not stored" in both packages.
