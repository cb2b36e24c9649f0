# 982. Attacks on 980 and 981

**Six faults fixed, and one answer that says too little is left.** No stale reader was found to resume without an error or a gap.
Each fault was shown with real peers, and each test fails without its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A segment could not be read for 300 ms, and the stream ended with `disk`. Before [980](980-streams-that-ended-without-a-word.md) clients rode that out | The first error was final | The daemon reads again for 60 s, as long as clients repeat a call. Only then it sends the `refusal` | `a_stream_outlasts_a_log…` |
| A place in a history of which the peer had yet to hear got 409 `checksum_needed`, at a checkpoint's position | The checksum was compared with the old history's | It waits to hear, as before 980 | `a_checksum_is_not_refused_before…` |
| A live peer said `given_up` of its last position, and `checksum_needed` a moment later. A peer that is ahead may already hand out a stand-in there | [981](981-a-snapshots-checksum-that-outlasts-it.md) took a live peer to lack no round | It waits until it has been live for 32 rounds and 3 s, or has a later event | `a_live_peer_does_not_call…` |
| A peer said `given_up` of the position from which it had skipped | It never saw the checkpoints there | `checksum_needed` | `a_peer_that_skipped_from…` |
| At an overruled peer, a stream whose checksum differed at the last position waited for ever | It waited for the peer to be live | It is told that the peer needs a repair, as over HTTP | `an_overruled_peer_keeps_no…` |
| A peer that had stopped said `checksum_needed` of any checksum that differed | A closed log was taken to have a checkpoint everywhere | It gives its reason for stopping | `a_peer_that_has_stopped_does_not…` |

The first two tests are in [`daemon/disks.rs`](../crates/cli/tests/daemon/disks.rs), and the rest in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs).

The message of `checksum_needed` spoke of a trusted folder in worlds that had none, and told a reader to give the checksum that it had given. It now says that what such a reader has read may not stand.

**Cost.** A stale reader at a peer's last position is told 6.2 s later, at 100 ms a round. At a peer that holds it waits, as any reader there does.
A log that stays unreadable is reported after 60 s.

**What is left.** A checkpoint comes at least every 4,096 rounds, which is 7 minutes. In a world with fewer events than that, every position is a checkpoint's, so a stale reader gets `checksum_needed` and not `given_up`.
It is refused all the same, and the remedy is the same. A reader that names a history which a recovery gave up is still told so.
The test is `known_issue_a_stale_reader_at_a_checkpoint_is_told_that_its_events_were_given_up`.
A stand-in could be made of the checkpoint's hash, for other peers to check. But retention drops the checkpoints of quiet stretches, so in just these worlds a peer could not rule one out. It was not built.

[1024](1024-one-opaque-place.md) has since replaced this, and says what is left now.
