# 241. A look-up said never, and the event was then delivered

**How it showed.** A client gave up on a batch at a real daemon that was frozen for 0.7 s, looked a key up, and got `never`. The batch was then published.

**The cause.** A look-up queued behind calls only from the library on. On another connection it overtook a body that was still being read. A refused retry could do the same.

**The fix.** Before the API denies a key it [closes](../crates/api/src/arrivals.rs) it. It takes what waits in the listener's backlog, asks the kernel which connections have unread bytes, and looks the key up again.
A call with that key which had begun to arrive by then gets 504 and is not published.

| Option | |
|---|---|
| Drop a call whose caller has hung up | Tried. It doubled the open files, and missed WebSockets and clients that do not close |
| Have the look-up wait for every connection | Rejected on paper. One stalled client would hold up every `never` |
| Refuse the key on every connection that was open | Rejected on paper. A game publishes again on just such a connection |
| **Date each call by its first byte** | Kept |

We first missed a call that began in the same read as the one before it. The bytes of each call are now counted. [Entry 417](417-a-call-that-seemed-newer-than-it-was.md) has two more such cases.
A call of which no byte has reached the machine, as behind a proxy that buffers, cannot be told from a new one.

**The test.** [`daemon/keys.rs`](../crates/cli/tests/daemon/keys.rs): half-sent heads, bodies and frames, and a frozen daemon.

**The cost.** A denial takes a second look-up and one system call for each connection. Denials share those calls, which get at most a tenth of the time. A batch with one such key gets 504 throughout.
