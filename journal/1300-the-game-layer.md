# 1300. A game is only its rules

**The problem.** A market that was written from the documents alone stayed consistent, but its 58 lines of rules needed 152 of glue. Applying events, snapshots, gaps and recoveries took 61, a durable outbox 42, setting up 26, timers 16 and prediction 7.
A receipt did not say whether a move had won. Two patched players against two unpatched ones diverged, and nobody was told.

This entry was written after the layer, from its code and commits. The numbers of its first drafts were not kept, so only what is marked as measured has any.

| Question | Chosen | Not chosen |
|---|---|---|
| Where does the logic live? | Once, in Rust. A package is a *shell* that holds states and runs rules when it is told to | A layer in each language would have four copies of the handling of gaps, desyncs and recoveries |
| What makes a move happen once? | Each player's last number is in the replicated state, and so in every snapshot | Idempotency keys last ten minutes, and a player may be away for a month |
| When is the outbox synced? | Behind the frame. A move's number never changes, so a power cut can lose an unsent move, and cannot double one | A sync in the call would stop the frame |
| How is a refused rule undone? | Python, Node.js and C# note how to undo each change. Rust asks `check` first, which cannot change the state | **Rust's first design (`868800e8`) cloned the state for each refusal.** With 100,000 entries, a tenth of illegal moves then kept a game from keeping up. Only a panic costs a clone now |
| When are snapshots taken? | At positions that follow from the stream, once the log has grown by the last snapshot's size | A fixed step makes a large state pause the game all the time |
| How are rules patched? | The owner's signed event migrates every game at one position, and a game without the new rules stops there | A migration that fails is not skipped, since a mended game would then replay it differently |

## Measured

Besides its rules, the market now has 19 lines in Python and 16 in Node.js, with imports and a command line, and without blanks and comments. Two real peers played each through a disputed claim and a sealed auction.

[The benchmarks](6601-benchmarks-of-many-commits.md#games) have the time that a move takes in each language. At `fafbc721`, a state a thousand times as large added at most two fifths to it, with one exception:
prediction in Rust clones the state each round, and went from 16 to 96 µs a move.

**What is left.** A snapshot of 100,000 entries is the likely cause of the longest frames, 341 ms in Python and 193 in C#. It is taken on the game's thread.

## A world's years in one test

[`years.rs`](../crates/game/tests/sessions/years.rs) takes 20 real peers through an update of the library, a patch, new settings and a ban, while each pays a numbered coin five times a second. It found no fault.
Its first form measured only how long the furthest game stood still, which would hide one game that lags. It now measures each.
It sets no limit on that time, since a busy machine would break any. The peers first shared a process, so a kill was only a stop without a leave. Its longest stall on an idle machine was then 305 ms. Each player is now a process, and there are 19 kills. That found no fault either.

A run at `ec1ce052` stalled for 1.9 to 2.8 s in every stage, beside other work. A comparison with `fafbc721` settled nothing: the machine was by then so overloaded that gathering alone stalled for 5 s, and for 11 s with the older build. Both were stopped after 270 s.
