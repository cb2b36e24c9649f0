# 520. A restart undid a stop as `diverged`

**How it showed.** In simulation a fork that had been stopped ([510](510-an-old-council-goes-on-beside-its-friends.md), or the twin recoveries of [252](252-two-recoveries-one-name.md)) was restarted, as a service manager would, and went on until it was told again.
Even while it was stopped, it answered a retry with a receipt of the fork.

**Cause.** The stop was only in memory. And receipts were withheld only past a recovery's branch.

**Fix.** The stop is a note in the log, with the names of any seats that signed two proofs. Such a peer cannot tell where the histories part, so it answers every retry and look-up with `unknown`.

Two conflicting proofs can stop both sides, and a stopped peer takes no recovery. So one start with `--trust-folder` takes the note back, and the world can go on from the history that the owner chooses.
The status, `doctor` and [errors.md](../docs/errors.md) say so. `doctor` also no longer suggests a recovery from a folder that may be an old copy.

**Tests.** `a_stop_as_diverged_outlasts_restarts…` and `the_owner_can_go_on_from_a_trusted_folder…` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs), and `one_side_stops_if_two_recoveries…` in [`overruled.rs`](../crates/core/tests/stories/overruled.rs), all simulated.

**Cost.** A peer of the true history that a fork's proof has stopped needs a person, where a restart used to do once the fork had gone.

**What is left.** A crash before the note is synced forgets it. A stopped peer still serves its log to readers, with its state in their heartbeats.
