# 8303. A peer had every event of a stretch, and could pass on none

**Found by** an independent model that tested joining and the disk.

**How it showed.** An archive quit while the world was idle, and leapt when it returned. It had every event. A second archive that was linked to it got `lost` for the first 600 at every try.

**Cause.** A stretch is checked by replaying it to the next checkpoint. The first archive had skipped the rounds after the stretch's last event, and never fetched them, since it wanted positions and not rounds.

**Fix,** at both ends.

- A peer that keeps history fetches such a stretch whole (`loose_ends` in `log/lacks.rs`).
- If nobody has those rounds, the asker applies empty ones and compares the checkpoint's hash. That cures logs that exist already, with holders of any release.

To take the stretch once the replay has the checkpoint's position and `last_event` would have been simpler. But that is four bytes, which an ended council can forge.

**The search also passed over stretches that a peer had.** These were read, and not seen. Two denials of one server were joined into a range. A denial did not wait for the other sources to name their next checkpoints. A named checkpoint counted only if it began a wanted stretch, and a holder named that of its first layer, not its earliest. All four are mended.

**Test.** `a_stretch_is_fetched_from_a_holder_that_lacks_only_empty_rounds_at_its_end`.

**What is left.** If those rounds held a change of the members or a report, and no peer has them any more, nothing can prove the stretch. The same goes for events after a holder's last checkpoint. Their certificates would do for a recent round, but an ended council can sign any old one.
