# A client stored a later state under an earlier place

**Found by** an independent model that followed up suspected faults. The sealed snapshot of position 10 had 15 coins.

**The cause.** `putSnapshot` read the caller's array only once it had connected.

**The fix.** It copies the bytes first. The other packages copy them within the call, or block until it ends.

**The test.** "a snapshot reaches a peer that has none" in `bindings/node/test/client.test.ts`.
