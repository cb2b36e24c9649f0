# 591. A trusted log kept the lineage of the run that it gave up

**How it showed.** At a real lone host the log and the stamp went back together, as in a snapshot of the file system. It was trusted, and accepted an event.
The longer log that had been given up was then poured over it, and `log verify` passed that, with another event at the same position.

**Cause.** A new lineage began only if the stamp showed a copy. So the two runs had one lineage, and neither the stamp nor the checks of [420](420-segments-of-two-runs.md) and [571](571-two-runs-across-a-hole.md) could tell them apart.

**Fix.** Every start with `--trust-folder` begins a lineage.

**Test.** `a_log_that_was_given_up_by_trusting_an_older_one…` in [`daemon/disks.rs`](../crates/cli/tests/daemon/disks.rs).

**An attack.** A real lone host went back to a random earlier log and was trusted, four times over. Random segments of one run were then poured over another's, 48 times in six worlds.
It went live on 39 of those, and each time served the events of one run only.

**Cost.** Each such start begins a segment, and the retention keeps that stretch even if it is empty. If the start fails before it has written its stamp, the folder counts as a copy, so the next start needs the flag too.

**An old log that goes on unnoticed** begins no lineage either, as after a snapshot and a reboot, or with `--rollbacks` above 0. The other run's longer log could be poured over it, and the host went on from that.
Now the stamp also has the last event's position and checksum, and a log that has another event there is a copy. The test is `a_longer_log_of_another_run_from_the_same_snapshot…`. It costs one read at each start.
A lineage for every start would also show segments that are poured over older history alone, but a power cut between the new segment and the stamp would then make a sound folder a copy.
[746](746-two-runs-of-one-lineage.md) shows those in another way.
