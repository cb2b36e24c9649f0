# `join` could wait for good

**Found by** an independent model that tested clients, gateways and topics.

**How it showed.** A place of a history that no gateway knew kept `Client.join` waiting for over 60 s.

**The cause.** The client blamed each gateway in turn, and every new connection restarted the time limit.

**The fix.** The limit counts from the last new object or old round. A client whose last gateway has not known its history for 8 s ends with `unknown_history`. One that has been served does so only if that gateway's rounds go on, so it outwaits one that is cut off.

**The test** is "a join that gets no further ends", in `bindings/browser/test/visits.test.js`.
