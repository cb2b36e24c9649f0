# A Node.js migration that cloned could change a constant

**Found by** an independent model that tested the fix of [2600](2600-a-new-object-stays-plain.md) on real peers. A migration called `structuredClone`, and then stored and changed a constant. The owner, who tries a migration first, got another state.

**The cause.** `structuredClone` refuses a proxy, which ended the rehearsal before it had seen the constant.

**The fix.** During the rehearsal, the global `structuredClone` takes proxies.

**Still open.** The rehearsal also ends early after 50,000 objects, or if the game kept its own reference to that function.

**The test.** "a constant that a migration stores and then changes…" in `bindings/node/test/state.test.ts`.
