# Five dead gateways filled Chromium's queue of handshakes

**Found by** an independent model that tested the fixes of clients.

**How it showed.** A page's five gateways died, the host last, and the host returned 100 s later. Four pages with only WebTransport then waited 9, 42, 112 and over 130 s.

**The cause.** Each address had its own pauses, but Chromium counts a page's failures together, and starts its delayed handshakes one at a time. One page had 12 failures after 17 s. Its handshake with the host then queued for 189 s, behind those with dead gateways.

**The fix.** The gateway that was heard last has its own pauses. All others share theirs, and have one handshake under way at most. Four pages then waited 0, 0, 2 and 5 s, in one run.

**A failed cure** tried the others every 30 s and the host more eagerly. That still made 12 failures, and the pages waited 0, 34, 116 and over 130 s.

**The cost.** If three or more gateways have died, and the last of them stays away, a page tries one of the others only every two minutes. Chromium allows about a dozen prompt tries in five minutes, so some gateway has to wait.

**The test** is "five dead gateways cost a page few more failed handshakes than one does", in `bindings/browser/test/visits.test.js`.

The cost has an expected failure, in `bindings/browser/test/redials.test.js`.
