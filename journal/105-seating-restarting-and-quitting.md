# 105. Seating only those who can vote, and the waits to restart and to quit

Simulated figures are from the stories' village (20 ms each way, 100 ms rounds) or the fuzzer. Real ones are from debug builds on loopback, five tries each, on a machine with more work than cores.

## A seat was counted before it could vote

A join seated the newcomer whatever became of it, so a guest that quit 0.2 s after starting, or was killed while joining, stopped a lone host for good. And when two of three quit while
the third lost its log, the world was handed to one blank seat: `murmuration-lab fuzz --scenario scenarios/known/last-seat-blank.toml` held on 12 seeds of 12. It now recovers on 200 of 200, with no excuse.

- A member publishes `Ready` once it is live, and councils are drawn from those that have. Liars can be ready at once, so f is still taken of everyone with a vote key.
- A leaver waits until those who stay have a quorum that is past its fences.
- A log can be lost after the leaves are sealed, too. So a much smaller council does not vote ahead of its term, and a seat of it whose nonce is sealed in time knows that it has not voted.
- A newcomer now sits only after its fence is in its log. The list of earlier runs' nonces, which had been there for newcomers that restart, is gone.

Five of the eight stories in `seating.rs` fail on the code before this. The other three guard what the change could have broken.

**The price: live no longer means seated.** [Entry 71](71-the-council-for-users.md#live-but-not-yet-seated) had kept a newcomer `joining` until it sat. A seat is fixed 33 to 64 rounds before it begins, so one of two things must give:

| A newcomer is live | Killing it while `joining` | Five live peers can spare two |
|---|---|---|
| When it sits, 65 to 96 rounds after its join at the soonest | Stops a lone host, in the second half of the wait | Always |
| **32 rounds after its join** | **Never matters** | **Only once they sit** |

The first is no more available at any moment, and only takes calls later, so we chose the second. The status says when a live peer has no seat yet. The demo fell into the gap at once: its
test cut off the founder while that was still the only seat. The demo and the lab's swarm now wait for seats.

**Not cured:** a seat that skips to a checkpoint before it has been evicted is blank for two terms, as in [entry 93](93-searching-the-vote.md#the-price-of-blank-terms). We had guessed that a
member which returns after its eviction was seated blank too, but the story for that passes on the old code. `known/skipped-seats.toml` has no stuck seed in 60, and 2 with no quorum running.

## The first event after a restart

The fence takes 32 rounds. The rest of the wait had two causes. A quiet world sealed the last rounds before the fence only with their batch of 16, so the restarted peer now says hello once
more in that batch. And in a council of two it waited to see a stall that was certain, while the world's clock ran into the end of the window.

| Seconds from the start to the first acceptance | Alone | Of two | Of eight, or four if real |
|---|---|---|---|
| Before, simulated, over 8 moments in a term | 5.0 | 3.9 to 5.4 | 3.7 to 5.2 |
| With the second hello | 3.5 | 3.7 to 4.9 | 3.7 |
| And with no wait for a stall | 3.5 | 3.7 to 3.9 | 3.7 |
| Before, real | 5.0 to 5.1 | 4.0 to 5.4 | 3.8 to 5.0 |
| After, real | 3.5 to 3.9 | 3.6 to 3.8 | 3.5 |

At first the second hello was stamped half a window ahead, like an answer to an accusation. That delayed the hello of a peer that restarted again at once, and 3 of 15 real restarts took 4.9 s.

The wait is 32 rounds and two seals, so by calculation it is about 5 s at 10,000 peers. A hello could void the earlier run's parcels instead, which would end the wait for publishing altogether. That was not built:
the new run could then sign a second parcel under a name that the old one had used, and be barred for ten minutes as an equivocator.

## Quitting

One of two took 6.4 to 9.2 s to leave (real: 6.4 to 8.3), and killing it sooner stopped the other. The wait is for the 33 to 64 rounds whose council is already fixed. Only the last option was built.

| Option | Why not |
|---|---|
| The leaver promises to vote in no later round, and quorums shrink at once | Whether a sum is a certificate would depend on the reader's head. And when two of three quit, nobody would be left to help a third that loses its log |
| The other of two seats counts alone as soon as the leave is sealed | If it then lost its log, it and a leaver that had missed the proof could seal those rounds a second time |
| Go as soon as the rest have a quorum | It does nothing for two. In others it is as safe as being killed then, which a game can choose for itself |
| **The clock jumps past those rounds, and both seats vote on them at once** | Chosen. Timing decides no outcome, so the proof is untouched |

It now takes 1.6 to 1.7 s (real: 1.5 to 2.1), of which 1.2 s is listening for whether the other quits too. The price is a jump of 5 to 8 s in the world's time.

It is kept to councils of two. In a larger one a liar could leave and join to hurry the rounds in which an accused member must answer. There one leaver can be killed after 2 s, when its leave is sealed.
**Two of three who quit together still need their 6 to 10 s.**
