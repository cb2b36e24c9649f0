# 3081. A migration's rehearsal was stricter than the migration

**Found by** an independent model that tested the Node.js package, on two real peers.

**How it showed.** A migration called `hero.hasOwnProperty("bag")`, and then stored and changed a constant. The owner had 20 gold and the guest 15, and the owner's state was sealed. `Object.freeze(old)` did the same.

**Cause.** [The rehearsal](2620-a-rehearsal-that-ended-at-a-clone.md) gave out the old state behind the proxies of a running state, which inherit nothing and refuse what a snapshot cannot hold. It ended at the first such error, before it had seen the constant. The migration proper gets plain data, and went on.

**Fix.** The rehearsal has proxies of its own, which do what plain data does and only note what is stored.

**A migration that took minutes.** The same model drained 60,000 objects with `shift`, which had not ended after 600 s, where commit 427adc4f took 1 s. Each `shift` moved every item through a trap, and lifting the rehearsal's limit had removed all that ended it.
Another model then found that 20,000 calls of `includes` took 48 s, where 427adc4f took 0.3 s.
Those two, `unshift`, `splice`, `indexOf` and `lastIndexOf` now work on the array itself. **Still open:** a search with a callback or a loop takes a trap for each item. A limit on the traps would bring the wrong state back. The expected failure is "a migration that searches with a callback…".

**A clone of a `Map`** also ended the rehearsal, as did a `Set`, `NaN` or a cycle, since the stand-in for `structuredClone` took only what a state can hold. It now strips the proxies and calls the real one.

**An option that was dropped.** A migration could fail whenever its rehearsal does. That would be alike at all players, but would break every migration that uses `v8.serialize`, also those with no constant.

**Test.** "a constant that a migration stores and then changes…" in `bindings/node/test/state.test.ts`, at commit 01a52e50, has a case for each, and "a migration searches a long array…" bounds the time.
