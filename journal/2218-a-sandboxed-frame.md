# A page in a sandboxed frame could not join

**Found by** an independent model that tested the packages in real browsers and programs.

**How it showed.** `join` threw a bare `DOMException`, even with a `storage` of its own, and left a client running. The same model showed that an inherited `error` property made every call throw.

**The cause.** Naming `localStorage` throws there, and requests for locks are rejected. Answers were tested with `in`.

**The fix.** Both are caught, a failed `join` closes its client, and answers are tested with `Object.hasOwn`.

**The test** is "a page joins from a sandboxed frame", in `bindings/browser/test/visits.test.js`.
