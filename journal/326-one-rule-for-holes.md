# 326. Retention left holes that nobody could cross

**How it showed.** A friend came back, and held at the edge of a hole in the host's log, although the host had every event. It showed on real and on simulated peers.

**The cause.** Retention dropped any stretch with no event. A peer can step over one only if its own council signs two rounds after it, and the rounds in between are empty.
Also, it asked for the hole's end among the checkpoints that the server's ledger remembers, and searched backward from the newest. A ledger forgets the middle of a long quiet run, where such an end may lie.

**The fix.** [One file](../crates/core/src/store/holes.rs) has the rule, and both sides use it. The ledger records since when its council has had the same seats, keys and quorum. A stretch goes only if that council
sits through the proofs of its end, and no parcel comes before those. At a hole, a peer asks each server for the next checkpoint that its log has.

| Tried first | Why not |
|---|---|
| Drop only an empty stretch between two such | It keeps two more stretches for each event, and two tests of the log's size failed |
| Keep a stretch if a parcel came in it, or in the 256 rounds before | The number is a guess, and a quorum can change with no parcel at all |

**The test.** `a_hole_is_stepped_over_although_somebody_joined_in_it`, `a_hole_is_stepped_over_although_an_event_came_just_after_it`, `a_hole_is_stepped_over_although_many_later_checkpoints_cannot_be_proved` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs). `a_friend_steps_over_a_hole_in_which_somebody_joined` in [`games/catching_up.rs`](../crates/murmuration/tests/games/catching_up.rs), on real peers.

**The cost.** The ledger, a checkpoint's label in the log, and the wire each have a new field or object. A stretch in which a voter came or went is now kept like one with an event, so it can take a log with no snapshot past its retention.
Where councils are drawn by lot, no stretch can be crossed on proofs, so those logs drop them as before, and a peer there needs a root.
