# 1040. A batch stops at its first failure

**The problem.** A keyed batch that reached a restarted peer got 504 for its head and 200 for its tail. The driver took 256 calls a turn, the peer passed its
fence between two turns, and only a refusal halted a batch. The prescribed retry then delivered the head last. Past 65,536 queued calls a batch could also get 429 and then 504,
and a client that repeated only the 504s left holes.

| Option | Why, or why not |
|---|---|
| Halt on any error, with the flag that the calls shared | Cures the restart. A full queue still splits a batch, and needs a second flag |
| Make a batch atomic | A batch of 4 MiB spans many rounds, and would need the ledger to hold it back |
| **Queue a batch whole, and take it in one turn** | Kept. The halt is a local variable, and a full queue turns away all of a batch or none |

Whatever fails a call later, such as its expiry, already failed all behind it. So the events of a batch that are delivered are always its first.

A true 504 can still follow a refusal, if an earlier call with that key is in doubt. Over HTTP the keyed events ahead of it then get 504 too: that answer is never false,
and every way of retrying keeps the order. An event with no key keeps its refusal, since it could not be retried safely otherwise.

**What failed.** Counting the queue in batches let one batch of 10,000 calls through, which an existing test caught. A batch now sends at most 8,192 new events.

A WebSocket's messages are separate calls, and a refusal of one does not halt the next.
