# A page's game ended at a recovery

**Found by** an independent model that tested clients, gateways and topics.

**How it showed.** The session ended with `given_up`, where a member's goes back to a snapshot.

**The cause.** The game restarted its client, but the end was passed on to the script too, which stopped the client for good.

**The fix.** An end is passed on only if the client is still stopped.

**The test** is "a game goes back when its host does", in `bindings/browser/test/visits.test.js`.
