# 960. A burst keeps a log above twice its retention

**Open.** No event is lost, and no answer is wrong. But a disk with room for only twice the retention fills, which stops its peer.

**How it showed.** In the audit's `latecomers`, three real peers with a retention of 4 MiB ended with logs of 8.07 MiB. In mid-run, the logs of six such trials reached 10.4 to 11.7 MiB. The documents promised at most twice the retention.

**Cause.** Another peer can start only at a checkpoint, so the log is dropped in whole stretches from one checkpoint to the next. `retention::surplus` drops the oldest only once the rest is seven eighths of the retention,
however large the oldest is. A burst of 750 kB/s had made one of about 4.6 MiB. A checkpoint is due after 1 MiB, or 512 bytes a member, but can come only every 64 rounds. So this takes a small retention.

**No cure was tried.** Dropping a large stretch sooner would leave less history than the retention asks for. Nor would it bound the log, as the last stretch must always stay. A bound needs checkpoints at any round.
The documents and the help now say that the log can be larger.

**Test.** `known_issue_a_burst_between_two_checkpoints_keeps_a_log_above_twice_its_retention` in [the log's tests](../crates/murmuration/src/log/tests/mod.rs).
