# 1600. A second commitment after a crash

**How it showed.** On a starved machine, the Node.js test of a showdown saw three events before the time to commit, where it expected two. Its process then never ended, since a client went on calling a daemon that the test had killed.

**The cause.** We feared a doubled event. But a daemon can be killed after others have delivered its commitment, and before it has. The repeated call then makes another, with a new nonce. With the kill moved to between 15 and 110 ms after the call, six real runs of eight had a second commitment. It had another ID and payload, and both peers had the same result, since the first counts.

| Option | Verdict |
|---|---|
| Derive the nonce from the value, so that both calls make one event | Not built. A showdown that is played again after a recovery would reuse a key that the lost history may have shown |
| **Say so in the manual, and let the Node.js and Python tests skip a second commitment with other bytes** | Chosen. A true duplicate still fails them |

The JavaScript tests now have 15 minutes, so that a failure cannot hang the check.
