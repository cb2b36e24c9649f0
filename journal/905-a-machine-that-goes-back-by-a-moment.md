# 905. A machine that goes back by a moment is barred

**How it showed.** Simulated. 150 runs of one to four seats had each seat in turn restart, lose power, take an old disk or go back to a copy of its memory, with 30 keyed calls open.
None denied a delivered key or delivered one twice. No restart or old disk was taken for a resumed machine, and no copy [became another run](800-a-resumed-follower-denied-its-calls.md) more than once.
But in 7 runs, all with a copy that was 0.3 s old, the peer said `live` afterwards and refused its calls. Those events were not delivered.

**Cause.** It took the jump of its timer for a pause, and signed other parcels for rounds in which it had already published. The others bar whoever does that, for 6,000 rounds. It is the same without the fix of 800.

**Why it is open.** The copy has the memory and the inputs of a peer that was paused for 0.3 s, and the others see just what a cheater would show them.
Every peer would have to stop publishing for a window after each short pause.

**Test.** `known_issue_a_machine_that_goes_back_by_a_moment_is_live_and_barred`, in the stories' `old_copies.rs`.

[1661](1661-two-stuck-rows-fewer.md) has since cut the first bar to 96 rounds.
