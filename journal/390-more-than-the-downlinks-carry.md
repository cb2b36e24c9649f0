# 390. The world accepted more than its weakest downlinks carry

**How it showed.** Simulated: a burst of four times the reference rate was accepted, and peers on 10 Mbit/s delivered over 100,000 of its events later than 40 rounds. They skipped nothing.

**Causes.** Admission went by the uplinks and by the world's capacity, which is 10.5 Mbit/s by default. And a peer whose downlink queued made that worse: it asked for parcels that its parent had already pushed into the queue,
took on a second parent because the first seemed far, and [slowed its own timer](456-a-queue-that-looked-like-a-fast-timer.md). Some 40% of what it received were copies.

**Fix.** A peer whose downlink queues for five rounds under a heavy stream says so in its heartbeats for 30 s, and its neighbours pass that on once. Whoever hears it admits as if the world had 35% of its capacity, or 450 kB/s if that is more.
A swamped peer also allows for its queue before it asks, and keeps its parent.

We wanted a measure that a tenth of liars cannot move. There is none that helps here: these lines are 2% of the world, and 2% of liars can say all that they say. So the harm is bounded instead.

| `known/burst-on-mixed-lines`, seeds 1 to 8, simulated | Seeds with misses |
|---|---|
| Before | 8, each with 131,536 to 211,442 |
| Half of the capacity after eight rounds, with the swamped peer's changes | 5 |
| The same, with its timer left alone | 4 |
| The same, but a strained peer has no parent and asks for everything | 6 |
| 35% after five rounds | 2 |
| **The same, with the fixes of [392](392-calls-that-hang.md) and [393](393-rounds-that-are-too-short.md)** | 0, and no hung call |

**Cost.** One narrow line, or one liar, can have nearby publishers refuse what goes beyond 35% of the capacity, which by default is still over one and a half times the reference workload. Two bits in a heartbeat.
If the load lasts, the narrow line falls a little behind every 30 s. In a world of 10,000 with only a handful of narrow lines, most publishers do not hear of them. That was not run.

**Test.** `a_burst_that_is_accepted_reaches_the_weakest_downlinks_in_time`, in the lab's `deadline.rs`.
