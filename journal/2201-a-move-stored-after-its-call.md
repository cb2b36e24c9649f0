# A page stored a move only after its call

**Found by** an independent model that tested clients, gateways and topics, and an independent model that tested the packages in real browsers and programs.

**How it showed.** A move that was made just before `close` was lost. With a nearly full storage, every visit ended with `disk` before it had sent anything.

**The cause.** The outbox was written in a microtask, and any failed write ended the client.

**The fix.** The outbox is written within the call. If that fails, the move is taken back and the call throws `disk`. Other failed writes end nothing, since any stored copy of the outbox is now safe to go on from.

**The test** is "a move is stored within its call, or else refused", in `bindings/browser/test/visits.test.js`.
