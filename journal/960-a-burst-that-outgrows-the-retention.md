# 960. A burst keeps a log above twice its retention

**Fixed once the burst is over, and open while it lasts.** No event is lost, and no answer is wrong. But a disk with room for only twice the retention fills, which stops its peer.

**How it showed.** In the audit's `latecomers`, three real peers with a retention of 4 MiB ended with logs of 8.07 MiB. In mid-run, the logs of six such trials reached 10.4 to 11.7 MiB. The documents promised at most twice the retention.

**Cause.** Another peer can start only at a checkpoint, so the log is dropped in whole stretches from one checkpoint to the next. `retention::surplus` dropped the oldest only once the rest was seven eighths of the retention,
however large the oldest was. A burst of 750 kB/s had made one of about 4.6 MiB. A checkpoint is due after 1 MiB, or 512 bytes a member, but can come only every 64 rounds. So this takes a small retention.

**Fix.** Only a peer that starts or skips needs a checkpoint. Readers and returning members need just the rounds. So a log above twice its retention now drops its oldest stretch a segment at a time, until it is within that. It does so only if:

| Condition | Why |
|---|---|
| The newest snapshot is at or after the next checkpoint | A newcomer starts at the checkpoint before the snapshot |
| That checkpoint is 64 rounds old, or is not the last | A seat that skips must replay past its blank terms ([369](369-seats-that-skipped-hold-the-world.md)) |
| Seven eighths of the retention remain | Whoever is less far behind gets every event, as before |
| The last round that goes has an event | A member that lacks only retained events then finds its next round. It could not cross empty rounds without a checkpoint |

The format is the same: a crash in the middle of a drop could always leave such a log. But a repair could not handle one ([1020](1020-a-repair-that-left-no-checkpoint.md)), and nor could a snapshot's checksum ([1021](1021-a-snapshot-where-a-stretch-was-cut.md)).

**Not built:** dropping the whole stretch early. That could leave 64 empty rounds, and a gap for a reader that was one event behind.

**Cost.** The checkpoint before the burst, and the burst's first events, go sooner. A member that is nearly twice the retention behind then skips to the next checkpoint.
If the world's last sealed snapshot lies within the burst, and the peer's newer one is not yet sealed, a newcomer must wait for that.

**Rerun,** with real peers and seed 9303: `latecomers` ended with 3.8 to 4.1 MiB, and `retention` with 5.8 to 6.8. In mid-run both still reached over 11 MiB.

**Open.** A restart needs the whole last stretch, and seats need the one before it for 64 rounds. During a burst those two alone can pass the bound. A smaller stretch needs checkpoints at other rounds, on which all peers must agree.
A stretch that no snapshot covers also stays whole, as does one with no segment that ends with an event ([1500](1500-changed-tests-checked.md)).

**Tests.** `a_burst_between_two_checkpoints_does_not_keep…`, `what_is_left_of_a_burst…`, `a_burst_stays_whole…` and `known_issue_a_burst_takes_a_log_above_twice_its_retention…` in [the log's tests](../crates/murmuration/src/log/tests/mod.rs).
