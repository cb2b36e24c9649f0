# 1041. Numbered keys

**The problem.** The packages put a random key on every event, and a peer holds 131,072 keys for ten minutes ([243](243-a-busy-publisher-forgot-keys.md)). So they stopped
dead after 33 s at 4,000 events/s. Every checkpoint holds the whole table, and there is one for each MiB of log. Python's client also sent one event a round, and Node.js opened a connection for each.

Only the last option was built. The sizes are calculated, for 4,000 events/s.

| Option | Why not |
|---|---|
| No made-up keys | An unknown call could not be retried |
| A table of 2.4 million keys | About 60 MB in each checkpoint |
| A run and a number in each event, and the last number of each run in the ledger | Changes the ledger's hash and the wire. It gives no receipt, and a skipped number is ambiguous |
| A tag in the key's 64 bits | Stored hashes are random, so some have the tag. The run's remaining bits would collide |
| Find old receipts in the log | Exact for as long as the log lasts, but a look-up would wait for the disk |
| **The hash of `seq.RUN.N` is the hash of its run, plus N** | Kept |

A run's hashes lie side by side, so a peer sees from sealed rounds alone which belong together, also after a lost log. The ledger, the wire and the hashes of other keys are unchanged.
The latest 131,072 events keep their receipts, as spans with 4 bytes for each payload. Earlier ones fold into one range for each run, for which the answer is "unknown".
That is never fewer receipts than before, and a retry from within a range is never sent, even after ten minutes.

**A wrong guess.** Spans were to keep every receipt for ten minutes, at one span a round. But a busy publisher stamps each parcel as it fills, so a span is about ten events of 100 bytes.
The bound is therefore on events.

**The price.** Checkpoints have a new note, so the log has format 9. A virtual machine that is resumed with an old copy of a game's memory repeats its numbers, which random keys did not.

## The clients

One batch at a time carries 1,000 events for each answer, which is under 2,000 a second in a large world. Batches on several connections can overtake each other, or follow a refusal.
So each names the events that it `follows`, and the peer skips it unless those are taken. After a failure a client goes back to its first open event.
At first a batch named one key. A caller's key can have had its event long ago, and then vouches for nothing before it, so a batch names all back to the last made-up key.

**Measured,** on real peers: all five publishers held 4,000 events/s for 15 minutes in flat memory, and a crash at the end doubled nothing ([the figures](../bench/results/sustain.jsonl)).
With rounds of 500 ms, which stand in for a large world's wait, both clients carried 2,000 events/s for 20 s.

## The message

A full table was reported as "too many events for the world's uplinks". A new variant of `Refused` would have broken every game that matches `Busy`.
So `Busy` names both causes, and `Node::explain` says which it is.
