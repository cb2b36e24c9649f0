# 3086. A page waited at a gateway that was cut off, although another was back

**Found by** an independent model that tested pages, in Chromium with real daemons.

**How it showed.** A page with only WebTransport had two gateways. One was away for 30 s, and then the other was cut off from the members. The page got the next event 48 to 83 s late. Commit 427adc4f took 1 s.

**Cause.** It came with [the shared pauses](2656-five-dead-gateways.md). A gateway that holds still speaks, so the page saw no outage, and dialled the other only every minute or two.

**Fix.** What a client hears while it holds no longer counts as service. The page then tries the other gateway at once, and again at least every 20 s. One run with real daemons took 7 s.

**Cost.** A long hold with a dead gateway makes as many failed handshakes as an outage does. After a hold of 270 s, an independent model that tested this saw the page's next change of gateway take 23 to 35 s, where it took 4 to 7 s before the fix and 30 s at 427adc4f. We kept the fix, since the old wait was longer and came sooner.

**Test.** "a page whose gateway holds finds the other…" in [`redials.test.js`](../bindings/browser/test/redials.test.js), by a mock clock.
