# 3082. In C, the stream went on past a showdown or a load that had no answer

**Found by** an independent model that tested the C interface, with real peers.

**How it showed.** A game left the world and then polled what was left. A die that all others had rolled was `REFUSED` there, and later events followed, so the game saved a wrong state under a true place.
In another program a snapshot could not be read. The load got neither an answer nor an error, and events followed.

**Cause.** A showdown is counted by a task of the running peer, while the stream is read from the log and outlasts it. The failure of a load comes once, and the poll dropped it if it had a `STATE` item to give instead. [2857](2857-a-load-during-a-repair.md) had mended that only beside a session.

**Fix.** If the peer has stopped before a load or a showdown has its answer, the stream ends there. A load that fails at a running peer is reported before anything else.

**Tests.** `a_showdown_that_a_stop_cuts_short…` and `a_load_that_fails_is_reported…` in [`contract.c`](../crates/ffi/tests/contract.c).
