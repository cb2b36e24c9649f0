# 802. A stale reader resumed at a snapshot, and others were told falsely that events were given up

All three were left by [253](253-a-bookmark-in-other-events.md) and [745](745-a-second-restore.md), and take a start with `--trust-folder`.

| How it showed | Cause | Fix |
|---|---|---|
| A reader of a lost run resumed among other events, at the position of a snapshot that had just been loaded | A snapshot had no checksum, so its position was exempt | It has one, made of its position and its hash, and is [exempt only without one](901-a-game-that-loaded-its-snapshot-too-early.md) |
| A client that connected again after a `lost` gap was refused, and `tail --cursor` failed there | A gap had no checksum | It has one, made of its position. Such a reader knows that it lacks events, so any run may serve it |
| After a mere move, a reader with no checksum was told that its events were given up | One error stood for both | The error is `checksum_needed`, and says why |

Snapshots and gaps carry a checksum only where one is needed, so other worlds see no change. The chain's own checksum would not do: a log that begins at that position lacks it.

**Serving a bare position that was handed out after the trusted start** is not possible. A moved folder and a restored one have the same bytes, and a reader of the lost run sends the same request.
`a_place_without_its_checksum_is_refused_although_another_reader_has_had_the_new_events` shows the wrong answer, and `known_issue_a_trusted_folder_takes_the_bare_positions_that_it_has_served` the price.

**Tests.** `a_place_without_its_checksum_is_refused_at_the_snapshot…`, `a_snapshot_of_a_trusted_folder_resumes…`, `a_guest_that_skips_the_trusted_start…` and `after_a_trusted_start…` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs),
and the daemon's `a_trusted_folder_asks_for_checksums_and_gives_one_with_a_snapshot`.
With a snapshot's checksum taken out, the daemon's test, `a_snapshot_of_a_trusted_folder_resumes…` and those of Python and Node.js fail.

**Cost.** In such a world, a game in Rust, Python or Node.js, or over HTTP, that resumes at a snapshot's bare position is refused until it passes the checksum. A snapshot is hashed once more when it is handed out.
A place that was saved straight after a snapshot holds only at peers that still have that snapshot. Elsewhere it gets `given_up` with `stands` 0, as does any checksum that the peer cannot compare. [981](981-a-snapshots-checksum-that-outlasts-it.md) has since mended that.

**What is left.** After the owner's recovery, the position of the last snapshot needs no history, so a stale reader with a bare position passes there. The two requests are the same.
To refuse both would shut every newcomer's game that resumes there out of a recovered world. And a folder takes all bare positions anyway once it has served one.
The test is `known_issue_a_bare_position_that_was_given_up_resumes_at_a_snapshot_that_was_just_loaded`.

[1024](1024-one-opaque-place.md) has since replaced this, and says what is left now.
