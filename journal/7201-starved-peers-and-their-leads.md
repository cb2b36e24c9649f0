# 7201. Starved peers: signing first, and a world that spares a starved sixth

**The problem.** With 30 of 120 real peers on two cores, the p99 must be 1,300 ms with no miss or hung call. After [the cure of the API](7200-calls-behind-the-cores-lock.md) it was 2,438 to 5,251 on four seeds, with up to 3,422 hung calls. Calls on starved machines also make [the tail among 1,000](6200-a-thousand-real-peers-on-one-vote.md).

All runs are real, of `skyreach` with `--genesis`, on one machine of 32 cores of an AMD EPYC, built without link-time optimisation. [`bench/squeeze.py`](../bench/squeeze.py) moves the 30 peers. Each cell is one run.

## The trace

**The two cores were full, of work that cannot be left out.** The peers' main threads had 84% of them and the API 8%. BLS took about 28% and Ed25519 about 20%. A peer that does not vote needs some 8% of a core, and had 6.7%. So it kept up only by ever longer turns, of 300 ms on average, while the median voter had time and no round was skipped.

**A starved publisher stamped 750 ms ahead.** These are means over its bytes, on seeds 66032 and 66033.

| Part | ms |
|---|---|
| Half of the round trip to its hubs | 52; 47 |
| Two of its turns | 596; 574 |
| Caution after failures | 15; 10 |
| Two rounds, whenever its clock had lately seemed to lag | 97; 90 |

It needed the two turns because it read the time, and then checked a turn's signatures before the parcel left.

## The two changes

**Signing first.** A peer that is short of time in a world that is not publishes in a step of its own, before the tick. That is too short to be interrupted often. Its lead has its slack in place of its turns (a third or half of it in the runs here, and all of it after [a trial among 1,000](7202-a-thousand-real-peers-at-the-end.md)), and nothing for its noisy clock. It signs at once if its next turn could be too late.

[Since these runs](7701-two-changes-that-failed-fault-tests.md), it does so only after 12 rounds of want, because calls hung in `famine`.
The driver asks for that step with `publish_first`. At first `handle_timeout` took it unasked, and three tests in `starvation.rs` failed, whose model of a driver calls that once in a turn and so got half of its ticks.

**Sparing a starved sixth.** A peer that finds over a sixth of its neighbours both slow and in need of all the relief there is asks the world to skip three rounds of four. Peers still skip what their median neighbour asks for, so most must find that. A tenth of liars cannot do it, and a sixth can already deny the world its fast proofs.

These runs lasted 12 s, on seeds 66032 and 66033, and lost up to 3.1 cores to other tenants. Their interval followed the upper quintile of the neighbours, which was the first form of the second change.

| 120 peers | p50 (ms) | p99 (ms) | Hung calls | Misses | A starved publisher's lead (ms) |
|---|---|---|---|---|---|
| Neither | 725; 777 | 5,125; 5,288 | 631; 2,085 | 31,303; 29,434 | 768; 734 |
| Signing first | 722; 821 | 6,342; 4,719 | 569; 1,063 | 101,953; 11,796 | 146; 105 |
| The upper quintile | 969; 939 | 2,544; 2,146 | 0; 0 | 0; 0 | 174; 158 |
| Both | 872; 926 | 1,428; 1,851 | 0; 34 | 0; 0 | 69; 68 |

Signing first gains nothing while the cores stay full, and 300 to 1,100 ms once they do not. No peer repeated more than four parcels, or stamped more than 111 events again, where it had been 100.

## Forms of the second change

These lasted 10 s, all with signing first, and lost 0.2 cores at most. None had a hung call or a miss. Cells give the p99 in ms.

| The world skips all it can | 120, seeds 66032; 66033 | 240, the same | 175, seed 66032 |
|---|---|---|---|
| For a sixth that need it | 1,813 | 1,604 | |
| **For a sixth that need it and are slow** | 1,830 | 1,259; 1,337 | |
| As the first, and at the start of any load that brings a queue | 1,438; 1,841 | 1,225; 1,412 | 880 |
| As the first, and otherwise by the neighbours' 70th percentile | | 1,273 | |

The forms differ by less than two runs of one do. The plain quintile was rejected because a fifth of liars among a peer's own neighbours would move it, and because half-busy machines would skip more. The deeper slow start cost 175 peers over 200 ms. The trials are `bb546f5a` and `ede7d444`.

**The price** is that the other peers are not as in a calm world: the median rises by about 100 ms.

## What is left

In every run the tail is the first two or three seconds of the load, which arrives as a step. From the sixth second the p99 of each half second was 900 to 1,260 ms among 120, and 740 to 1,160 among 240. The world needs about a second to feel a queue, and starved peers need two more to work theirs off.

**The roofline** for a world that skips three rounds of four is about 1,000 ms: a call waits up to 450 ms for its round's end, and two votes take 550 in the farthest region. To do better, a peer that does not vote would have to cost under 5% of a core, and its two kinds of signature alone take over 3.
