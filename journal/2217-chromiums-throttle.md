# Chromium's throttle cut pages off for minutes

**Found by** an independent model that tested the packages in real browsers and programs.

**How it showed.** After an outage of 110 s, or with one dead address in the link, pages on `https://` took 187 to 204 s to reconnect.

**The cause.** Chromium delays a handshake by a time that doubles with each failure of the last five minutes. The client redialled dead addresses every few seconds, and gave a dial up after 4 s.

**The fix.** A page keeps an unfinished handshake for its next dial. It pauses up to 20 s after failures in an outage, and up to 120 s for an address that fails while others work.

**The test** is "a page gets through although Chromium delays its handshakes", in `bindings/browser/test/visits.test.js`.

A fixed budget of six failures in five minutes was not built, since it would mean a wait of 50 s.

**A failed cure.** At first an address counted as failing alone if the page had heard a gateway just before. But a killed host refuses the next dial at once, so it got the long pauses. Now the page must have heard one after the first failure.
