# 1013. Late reports filled the log of a peer that holds

**Fixed.** No answer was wrong. Found by reading, and shown in simulation.

**How it showed.** One of two seats stopped voting, and sent the other a new parcel for an old round every second. The other logged 600 `late` gaps in 600 s, and would have gone on.

**Cause.** Since [a late event is reported however late it is](700-a-late-event-with-no-gap.md), any holder of the invite can make up such events without end. Reports are a second apart, which only slows the growth.
A log is trimmed at checkpoints, and a peer whose head stands still writes none.

**Fix.** A peer logs 256 reports at one head. It counts further late events, and reports them together once its head has moved.

**Test.** `late_parcels_cannot_fill_the_log_of_a_peer_that_holds` in [`bounds.rs`](../crates/core/tests/stories/bounds.rs). It also checks that all 600 events are reported in the end.

**Cost.** After 256 reports in one hold, which takes over four minutes, the next waits for the hold's end. If the peer is stopped before that, the count is lost, as that of its last second always was.
Its readers have then had 256 `late` gaps at that very position.
