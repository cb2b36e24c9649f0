# 240. A retry was refused although its event was delivered

**How it showed.** With real peers, a retry got `stopped`, `busy`, `skipped` or a client's `unreachable`, all of which mean "never delivered", for a key whose event had a position.

**The cause.** The handle, the driver and the HTTP clients each answered without asking the core, which alone knows a key's fate.

**The fix.** A call that may be a retry is refused only by the core. Behind a full queue it waits for room, behind a refusal in its batch it is put to `Peer::retry`, and where no core can be asked it ends as `unknown`.
The Python and Node.js clients also answer `pending` for a key whose call they have yet to send, and Python no longer takes an empty key for none.

Our first cure answered `unknown` behind a full queue. That is true, but a live peer then gave 504 at once in every rush.

**The test.** The `a_retry_` tests in [`games/keys.rs`](../crates/murmuration/tests/games/keys.rs), and `test_keys.py` and `keys.test.ts` in the packages.

**The cost.** The queue holds up to 65,536 retries and look-ups, where it held 8,192. Past that, and at a stopped peer, a first call with the game's own key gets `unknown` too.
