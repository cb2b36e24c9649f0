# 981. A true place at a snapshot was called given up

**Fixed, but for places that earlier versions handed out.**

**How it showed.** With real processes, in the ordeal's `moved_saves`, as a breach of P21. After a mere move, a game saved the place of a snapshot. Once the peer had dropped that snapshot, the game was told `given_up` back to position 0. [970](970-given-up-where-a-peer-cannot-compare.md) left it open.

**Cause.** [802](802-a-snapshot-with-no-checksum.md) gave every snapshot a stand-in checksum, made of its hash, because some logs lack the event at that position. A peer without the snapshot cannot tell a stand-in from the checksum of other events.

**Fix.** Only a log that lacks the event needs a stand-in, and logs begin at checkpoints, which are the same at every peer.

| The log of the peer that hands the snapshot out | Checksum | At another peer that has the event and lacks the snapshot |
|---|---|---|
| Has the event | The event's own | Served |
| Begins just after it | The stand-in | `checksum_needed`, as is now any checksum that differs at a checkpoint's position |
| Begins just after it, [within a stretch](1021-a-snapshot-where-a-stretch-was-cut.md) | It is not handed out | |
| Begins later, so a `lost` gap follows | None | `checksum_needed` |

A peer that is not live may have a checkpoint still to come at its last position. So a stream whose checksum differs there waits until the peer is live, or has a later event.
No stale reader resumes that did not before, and all 32 bits are still compared.
A first cure kept both rules to peers that know of a trusted start. But a guest's is not sealed, and its host then called the guest's stand-in given up. So they hold in every world.

| Other cure | Why not |
|---|---|
| Mark a stand-in with k of its bits | A stale stand-in then passes once in 2^(32 - k), and one true `given_up` in 2^k is misnamed. No k makes both rare |
| Keep the checksums of dropped snapshots | It does not help at other peers |
| Never say `given_up` of a checksum in such a world | No reader of a lost run would learn that its events are gone |

**Tests.** `a_place_at_a_snapshot_that_was_dropped…`, `a_snapshot_from_before_its_peers_log…`, `nor_is_that_of_a_trusted_guest…` and `a_peer_that_is_behind_calls…` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs).
Each fails without the fix. `moved_saves` on seed 9404 now keeps P21, with a dev build. It still breaks P20 at the log's start.

**Cost.** One read of the log when a snapshot is handed out, in place of hashing it. So a stopped peer of such a world may give its reason for stopping, and no snapshot.
A stale reader at a checkpoint's position gets `checksum_needed`, which says less, unless its history shows that a recovery gave it up. A place with the event's own checksum is refused, like any other, by a log that begins just after it.

**What is left.**
- A stand-in that an earlier version handed out still holds where the snapshot is. Elsewhere it is 32 bits that differ from the log's, just as a stale reader's are, so one answer must do for both.
  The test is `known_issue_an_earlier_versions_place_at_a_dropped_snapshot_is_said_to_be_given_up`.
- A log has no checksum for the position just before its start, since a checkpoint has the chain of its own round and not that of the last event. To serve a reader there would serve stale ones too. A peer that has dropped the event could keep its checksum in a new file, which was not built.
  The test is `known_issue_a_true_checksum_just_before_a_trusted_log_is_served`.
- [982](982-attacks-on-980-and-981.md) mends four faults of this fix, and says what it costs a quiet world.

[1024](1024-one-opaque-place.md) has since replaced this, and says what is left now.
