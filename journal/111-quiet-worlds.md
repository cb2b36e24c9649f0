# 111. Quiet worlds: coming back to one, and what one writes

Simulated figures are from the stories' village (20 ms each way). Real ones are from debug builds on loopback, on a busy machine with ext4.

## Coming back

A returning peer replayed every empty round: 49 s for 78,000 of them on real peers. A week has six million. And once members no longer vouched for checkpoints,
a peer needed [a root of trust](100-roots-of-trust.md) merely to cross a stretch that logs had dropped for having no events.

| Option | Why not |
|---|---|
| Replay faster | A week has 378,000 proofs, at over 1 ms each |
| Apply the empty rounds unchecked, and check only the last proof | Six million steps, and a draw for each epoch. A liar's claim would cost all that before it failed |
| Skip on a root of trust | A world of friends has none |
| Stop sealing empty rounds | The clock, evictions and handovers run on rounds |
| **Take the last checkpoint with the peer's own position, if its own council signed for it** | Chosen. The others were not built |

It needs no new message. Votes already name the chain, and the chain takes in each checkpoint's hash, so [64 hashes and two proofs](../crates/core/src/sync/quiet.rs) check a checkpoint before it is fetched.
The first draft used one proof. That names only 128 bits, which liars could make two states share in 2⁶⁴ tries.

| | Seconds | Rounds replayed |
|---|---|---|
| Two hours, simulated, until level | 2.1 | 6,625 |
| A week, simulated, until level | 2.1 | 6,561 |
| 80,000 rounds of 10 ms, real, until live; three peers in turn | 2.0 to 2.3 | |
| Ten hours, simulated, with a player who joined after eight and published nothing | **15** | 43,737 |

The simulated rows are `cargo test -p murmuration-core --test stories quiet:: -- --include-ignored --nocapture`.

**The first version took 7.3 s,** nearly all of it in the last 2,000 rounds. A peer cut those into sixteen pieces even if it had one server, took each empty round for 25 times
its size on the wire, and so ran into the server's rate limit.

**What is left.** Each stretch with an event or a change of council costs up to 8,192 rounds of replay, so a week with a visitor every day takes well over 5 s. A world that is larger than its council
draws a new one each epoch, and gains nothing.

## What an idle peer writes

A batch of 16 empty rounds cost a seat 48 records and three syncs, and each sync costs the disk a page. Now a batch takes one frame for each step, and a peer that does not vote lets its empty rounds fill a page first.

| MB a day, real, from `write_bytes` in `/proc/PID/io` over 3 to 5 minutes | Before | After |
|---|---|---|
| A seat: to the disk | 1,140 | **750** |
| A seat: growth of the log | 428 | 29 |
| A peer with no seat: to the disk | 410 | 31 |
| A peer with no seat: growth of the log | 163 | 9 |

The file system's own journal is not counted. **The goal was 100, and seats miss it.**

- Leaving a seat's empty rounds for its next sync gave 520. But after a power cut its window then began a batch earlier, and a lone host took 4.5 s to its first event in place of 3.5. We took that back.
- A hundred allows one sync in 40 rounds, so quiet votes would have to go out unsynced. A seat could promise on disk to vote for nothing else through some later round. After a power cut it
  would have to treat all those rounds as locked, and a world that needs it would wait them out, for up to 6 s more. That also changes the proof of the vote. It was not built.

## A hello for a round that was over

Trying other outages than one second showed restarts of 5.0 s in worlds of three and eight. The peer's window ended before its neighbours' clocks, it stamped its hello for the last
round that it had, and had to say hello again. It now catches up first, and takes at most 3.9 s there.

Over 72 simulated restarts in worlds of 2, 3 and 8, after 2.6, 10 and 30 s away, two still took more than 4 s (4.0 and 4.2), both in a world of two. A peer that has lost its log takes 3.8 to 5.0 s from its start.
In the two slow cases of that kind that we traced, the peer was live after 3.6 s, and its first event was stamped at the very end of a round, and took a second longer.
