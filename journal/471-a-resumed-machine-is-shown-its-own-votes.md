# 471. A resumed machine is shown its own votes

**How it showed.** One of three seats was resumed from an old copy of its memory. It caught up on rounds whose proofs had its own signature, went on signing `Sure`, and gave an accepted event's position to another. Simulated.

**Cause.** The check of [360](360-an-old-disk-is-shown-its-own-votes.md) ended at the fence, on the grounds that no earlier run votes past it. A resumed machine is the same run.

**Fix.** The check goes on past the fence. A seat that fails it there begins a new run without a restart: it takes a new nonce, marks its log as a copy, and is blank until its new fence. Its calls in flight end as unknown.
The lab's liars skip this, so that they lie as much as before.

**Test.** `old_copies::a_machine_with_its_old_memory_that_is_shown…`.

**Cost.** A seat unpacks the signers of each certificate that it has not voted for. Two processes with one key now notice each other, and sit out again each time.

**What is left.** Nothing shows it a later vote ([363](363-every-disk-that-had-an-event-goes-back.md)), or it votes before it is shown one. So it still counts as a liar in the bound.
It could also refuse a call that the later run had had accepted, which is [640](640-a-resumed-machine-refused-an-accepted-call.md).
