# 347. A running suspect whose hellos were lost could be evicted

**How it showed.** In a simulated world of eight whose network lost every hello, two liars accused the other six, and one of those was evicted. The story had passed until an unrelated change moved its timing.

**The cause.** Any parcel acquits its publisher, but a suspect sent only hellos, unless the lot chose it to repeat an accusation. Once most had been acquitted like that, the rest were few enough to be evicted.

**The fix.** A suspect whose hello was left out also publishes a change that changes nothing. We first only let it skip that lot, and the story still failed.

**The test.** `liars_whose_victims_cannot_be_heard_do_not_get_the_council` in [`stories/evictions.rs`](../crates/core/tests/stories/evictions.rs). Its twin loses all the victims' parcels, so that the limit on evictions is still tested.

**The cost.** One small parcel from such a suspect for each time that a round takes to seal.
