# 640. A resumed machine refused a call that it had had accepted

**How it showed.** One of three seats was copied with a call in its queue, had the call accepted, and was resumed from the copy. It refused the call as `busy`, and then delivered its event. Simulated.

**Cause.** A call that expires in the queue was always refused, since no parcel of this run has it. But the same run had gone on once before.

**Fix.** A resumed machine finds that its timer has jumped, or that the world's clock has, or it hears nobody while its head stands still. A call that is open at any of those signs no longer expires. It is accepted, or is still open when the caller's timeout ends it as unknown.

**A wrong guess.** Any jump of the clock was a sign. But a clock that waits at the window's end jumps whenever the head does, and mere delays then made refusals unknown.

**A first fix that broke a promise.** It ended such calls as unknown when they expired. On real peers a cut of two seconds then gave 504 long before the timeout, to 264 calls in one run of the ordeal.
`a_call_that_waits_through_a_cut_does_not_end_as_unknown` shows that.

**Test.** `old_copies::a_machine_with_its_old_memory_does_not_refuse…`, with and without a jump of the timer, in reach and cut off.

**Cost.** A pause or a cut of ten rounds looks the same, so a call that was refused after 2 s now waits for the peer's return. If that takes longer than the timeout, its caller must retry with its key.

**What is left.** A copy whose timer does not jump may refuse before it has seen any sign, if it was made within ten rounds of the call's expiry, and the later run stamped the call in that time.
To close it, every refusal would have to wait for a round trip to a quorum, which an overloaded peer cannot afford. [800](800-a-resumed-follower-denied-its-calls.md) has its test, and a wider case that this entry missed.
