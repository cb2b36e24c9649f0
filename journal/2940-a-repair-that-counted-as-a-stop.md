# Node's `peer.stopped` resolved at a repair

**Found by** a model that read the package. Another showed it on real peers: after the owner's recovery, `stopped` said that the peer "was shut down", while its session started it again and played on.

**The cause.** The promise followed one run of the peer. The session later put a new promise in its place, which a program that already waited never saw.

**The fix.** The bridge waits out a repair and follows the new run, as it does for `states`. A peer has one promise for life, and the code that replaced it is gone.

**The test.** "a peer that its session repairs has not stopped" in `bindings/node/test/peer.test.ts`.
