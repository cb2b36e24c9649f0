# Trying to split a world that has a module

A model that had written none of the rules' code built games from the manual, in TypeScript and in Rust, and attacked them on real daemons on three busy cores.
Six things failed.

## One position had many hashes

Timers fire between positions, and the hash covered them. A script that compares peers at equal positions would report a split in any game with a timer.

| Option | Verdict |
|---|---|
| Give each timer a position | No. Positions count events, and belong to the ledger |
| Serve the state as its position left it | No. In a quiet world an auction would never be seen to end |
| Keep the value current, and hash what the position left | Chosen. A game keeps one more pointer from its first timer to its next position |

The hash then no longer names the value, so `current_hash` does.

## Honest moves over HTTP were refused

A session sends a move again if the allowances put it off. The daemon has no outbox, and answered `"ok": false`. Of 200 legal moves of about 25 million steps from 64 callers,
179 were refused. After 30 endless loops, so was the next cheap move at that daemon, since its key was resting.

The daemon now makes such a move again, up to 20 times, about a second apart. Each try's idempotency key is a hash of the last try's event, so a caller that
repeats its own key walks the same chain and adds nothing. The bound is a count, because with a deadline two calls with one key could get different answers.
Using the outbox was rejected: it keeps no keys, and one put-off move would hold up every caller's. Each try that was put off shows in the news as a refused move.

## A flipped bit in the cache was run

Wasmtime's cache is compressed with no checksum. With eight random bits flipped in its entry for QuickJS, 2 of 12 starts ended in SIGSEGV or SIGABRT, and took the voter with them.
Such code could as well have given a wrong outcome. Wasmtime has no setting for a check, and rewrites its files in the background, so a hash beside them would not hold.
With no cache, each start takes seconds. So the crate keeps its own, with a keyed hash, at the price of one `unsafe` call.

## The service could not run rules

The systemd unit had `MemoryDenyWriteExecute`. Under the same restriction, set with `prctl`, no module loaded, so the unit drops it. Wasmtime's interpreter would
keep the restriction, but was not tried, since every member must keep up with the allowances.

## Two silences over HTTP

`?topic=` on a move or on the news was ignored, so the move was made in another topic. Both now refuse a parameter that they do not know.
After a rescue from the world's beginning the same news can lead to another state, and an open stream was not told to draw again. It now gets `loaded`.

## What held

- About 40 kinds of nondeterminism and bombs in JavaScript, and 27 moves with odd shapes in Rust. Each was taken or failed alike at all peers.
- Endless loops in timers and `joined`, and a timer that sets two more. Another player's moves and timers took about 0.1 s throughout.
- 2,000 moves a second for 10 s in JavaScript, with none put off.
- Damaged and deleted modules and snapshots, no home directory, two activations at once, and a kill of every peer.
- Two recoveries under open streams of news and keyed retries.
- A world of two that the last release stored in Node.js, taken across by the manual's steps with a timer pending, and a newcomer after it.
- An exporter that is killed while it catches up, and twenty readers of a state of 90 MB, of which three were served and the rest told to wait.
- With 4 GiB of address space or less, the game waits and says why, and gives no outcome.
