# 1024. One opaque place, and one rule for a position without it

**How it showed.** With real daemons and default settings. After a recovery, a reader that moved to the recovered peer with `after=15` went on among other events, and a bare commit there was stored as if it were of the new history.
Behind that stood six known issues ([802](802-a-snapshot-with-no-checksum.md), [902](902-events-before-the-trusted-hello.md), [981](981-a-snapshots-checksum-that-outlasts-it.md), [982](982-attacks-on-980-and-981.md)).

**Cause.** A safe place was three numbers, and only events had all three. Receipts, the status, gaps and snapshots mostly gave a bare position, so a peer had to take bare positions, and guessed which were its own:
those of an old folder, any once it had served one, and that of its last snapshot. Each guess was a wrong answer for some other reader.

**Fix.** Everything that names a position now has a `place`, so no guess is needed. A place stands if no recovery gave it up, and either its checksum is the peer's, or it has none and can mean only one thing.
Streams, commits and snapshots share that check, in [`places.rs`](../crates/murmuration/src/stream/places.rs). The text is the one that Server-Sent Events had, so their saved IDs stay good. Only Rust reads or writes it.

| Special case that went | In its stead |
|---|---|
| A new folder doubts bare positions until it has served one | Every peer refuses them past the earliest branch that its folder has heard of |
| The last snapshot's position needs no history or checksum | A snapshot always has its place |
| A stream's own places are exempt | A `lost` gap always has a checksum, and a place is judged once, when the stream opens |
| A snapshot at the log's start gets a checksum of its hash, so a checksum that differs at any checkpoint proves nothing | It gets one of the checkpoint's hash. Every ledger lists those, so any peer can compare it, and one that differs is `given_up` |
| A log cannot compare the position just before its start | The file `log-edge` keeps that checksum, tied to the next segment's salt |
| A trusted seat holds events back until its hello is sealed, which failed in 3 of 80 contested runs | Each vote signs whether its seat has restarted. A place with no checksum among events that such votes sealed waits for the next ordinary round |

[982](982-attacks-on-980-and-981.md) had turned the checkpoint's hash down, because retention drops the checkpoints of quiet stretches. But the ledger's list keeps the first of each such stretch, which is the one that is handed out.
[902](902-events-before-the-trusted-hello.md) had turned the wait down, because it would stop readers after every restart. It now falls only on readers with no checksum, and only at positions sealed in those seconds. A liar can sign so for ever, so it ends after 256 rounds.

| Other design | Why not |
|---|---|
| Refuse every bare position once there has been any recovery | `given_up` tells a reader to go on from `stands`, which is bare, and no known history differs up to the first branch |
| Answer an ambiguous position with `given_up` | It is false for the reader of the history that stands, who might publish its events again. A repaired folder still says so of the positions that it has itself dropped |
| Let `--trust-folder` begin a new history | It needs no owner's key, so it cannot be a recovery, and a bare position names no history anyway |
| An encoding that hides the parts | It would be a second format beside the IDs of Server-Sent Events, and harder to read in a log |
| Compare the place of a snapshot by the snapshot's hash | A ledger remembers 16 snapshots, and 1,024 checkpoints. Places that were saved so are still taken |

**What is left.** A peer cannot allow for a recovery of which it has never heard: one that it has yet to be told of, or one that a later recovery overruled before it joined. A bare position from that history is served.
A new folder used to refuse the second kind, but only until its first bare reader.

A peer that skipped to a checkpoint cannot compare a true place there: see [1025](1025-three-cures-that-were-not-built.md).

**Cost.** One real daemon over HTTP, with 200,000 events of 100 bytes, on four cores of a busy machine. Release builds of 97098353 and of this change ran alternately, three times each. The new one has other changes too.

| Median of each run, in ms | Before | After |
|---|---|---|
| Replay all, at 412 and 441 bytes a line | 357, 337, 320 | 393, 343, 350 |
| Open a stream at a recent place | 0.6, 0.5, 0.5 | 0.5, 0.6, 0.5 |
| Open one at a place that has left memory | 4.4, 3.1, 4.1 | 2.2, 1.7, 1.5 |
| Commit such a place | 2.5, 1.9, 1.7 | 2.2, 2.1, 1.6 |
| Retry a batch of 1,000 events that have left memory | 8.1, 7.1, 6.9 | 12.4, 11.1, 11.5 |

The last row was at first 138 to 156 ms, as each receipt read its block anew. The log now keeps the last block that was asked for.

**Tests.** [`daemon/places.rs`](../crates/cli/tests/daemon/places.rs), [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs), and `assert_warned_until_it_knows` in the stories' `old_copies.rs`.
One expected failure could never pass: it asked a trusted folder to serve a bare position, where another test demands that the same request is refused. It now asks that of every place that the folder has handed out.

**802 stays open for bare positions.** The ordeal's promise P20 and the expected failure of 802 were at first narrowed to fit this rule. That made the yardstick weaker, so both are back as they were, beside the test for places.

What is still open has the expected failures `known_issue_a_bare_position_is_refused_by_a_peer_that_has_not_heard_of_its_history` and `known_issue_a_guest_delivers_an_event_before_it_knows_of_its_hosts_trusted_start`.

## Judging a place in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### How a peer judges a place

A peer refuses a place that a recovery is known to have given up. It then compares the checksum with its own. If the place has none, the peer serves it only where it can mean one thing:

| The peer knows of | It serves without a checksum |
|---|---|
| No recovery and no trusted start | Any position |
| A recovery | A bare position up to the earliest branch of any recovery, and any position with its history |
| A start with `--trust-folder`, of itself or of more voters than may lie | Only position 0, since no peer can tell a move from a restored backup |

A stream waits at a place that its peer has not reached. But a world's only seat refuses one with a checksum as `given_up`, once it has been live for 32 rounds and 3 s more.

A bare position means the history of the peer that is asked, so **only a whole place is safe to take from one peer to another.**
After voters have restarted, a place with no checksum among the events that they then sealed waits a few seconds, until the world would know of a trusted start.

A peer has the checksum of each position that it retains, and of the last one that it dropped. An earlier place gets a `lost` gap.
A peer that skipped to a checkpoint never had the event there, and takes that position's checksum from the checkpoint. If the event is from before the world moved to ledger version 1, the checkpoint lacks it.
The peer then makes one from the checkpoint's hash, which other peers recognise too, but it cannot compare theirs.
At the peer's last position, `given_up` waits for a later event, or until the peer has been live for 32 rounds and 3 s. Showdowns are not checked.
