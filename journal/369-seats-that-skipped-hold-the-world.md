# 369. Seats that skipped hold the world

**How it showed.** Of three seats with a very small retention, one missed a checkpoint and another lost its log. All ran, and only the owner could reopen the world.

**Cause.** A seat is blank for two terms after the checkpoint that it skips to, and only sealed rounds end that. Retention and advice could leave it no older checkpoint.

**Fix, in part.** A log keeps the checkpoint before its last until that is 64 rounds old, and members are advised to take none that is younger. A seat that skips then replays past its blank terms.

**Test.** `catching_up::a_world_goes_on_after_one_seat_has_lost_its_log…`, with real peers. **Cost.** One more stretch of the log, for 64 rounds.

**Open** where the retention is smaller than 64 rounds of traffic, or a player gives a younger checkpoint: the lab's `known_issue_seats_that_are_given_a_young_checkpoint_hold_the_world`.
We tried keeping those 64 rounds however many checkpoints they span. The lab's case then passed, but two tests of the bound on a log's size failed, so that was undone.

Counting a skipped seat in full if seats had named its checkpoint would end the hold, but one misled seat could then make liars of others. That trades a stall for a wrong answer, and was not built.
Nor was a vote that signs its council's hash, with which a false checkpoint could not borrow a true anchor. The seat would still check parcels against a roster that it took on trust.

[1661](1661-two-stuck-rows-fewer.md) has since closed this, but for a checkpoint that a player gives by hand.
