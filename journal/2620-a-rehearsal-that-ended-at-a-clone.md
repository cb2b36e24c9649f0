# A Node.js migration that cloned could change a constant

**Found by** an independent model that tested the fix of [2600](2600-a-new-object-stays-plain.md) on real peers. A migration called `structuredClone`, and then stored and changed a constant. The owner, who tries a migration first, got another state.

**The cause.** `structuredClone` refuses a proxy, which ended the rehearsal before it had seen the constant.

**The fix.** During the rehearsal, the global `structuredClone` takes proxies.

**The same after 50,000 objects,** where the rehearsal gave up to save time. On two real peers, the owner then had 3 gold and the other player 2. That limit is gone.
Most of the time had gone to notes for undoing a copy that is thrown away, and to two `WeakMap`s of proxies. The rehearsal now takes no notes, and has `Map`s of its own.
These are single runs of a migration that changes each object, in processor time on a busy machine:

| Objects | With the limit | No limit and no notes | The same with `Map`s |
|---|---|---|---|
| 1,000,000 | 5.4 s, 440 MB | 9.0 s, 545 MB | 5.9 s, 442 MB |
| 3,000,000 | 19 s, 1.3 GB | Unfinished after 150 s | 20 s, 1.8 GB |

**Still open.** The rehearsal ends early at anything that refuses a proxy, as when the game kept its own reference to `structuredClone`. The expected failure is "a constant that a migration stores after a clone by another name…".

**The tests.** "a constant that a migration stores and then changes…" and "…stores after 50,000 objects…" in `bindings/node/test/state.test.ts`.

The objects in a cloned `Map` or `Set` have no proxies either, as an independent model that tested migrations found on real peers. The expected failure is "…in an object of a cloned Map…".
