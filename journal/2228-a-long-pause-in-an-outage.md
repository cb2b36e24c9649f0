# A page kept a long pause for a host in an outage

**Found by** an independent model that tested the fixes of clients.

**How it showed.** The host died, then the guest, and the host came back. The page read on after over 120 s.

**The cause.** In the fix of [2217](2217-chromiums-throttle.md), an address that had once failed alone kept the long pauses.

**The fix.** They apply only while the page hears another gateway.

**The test** is "a page that hears no gateway dials each again within 20 s", in `bindings/browser/test/visits.test.js`.
