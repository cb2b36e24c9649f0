# Pacing and congestion control

This replaces [12](12-uplink.md). Figures are simulated, one run each, unless they say otherwise.

## The problem

With no fault at all, `short-queue` had a p99 of 18 to 67 s. The uplink was a *model* of the modem's queue, taken to be 100 ms long,
and nothing ever waited in the peer. A clump of calls put 40 ms of pushes into a queue of 30. The tail was dropped, with every copy of some
parcel in it. That voided the parcels behind it, and stamping them all again overflowed the queue again. QUIC's own controller is off,
because it sees each link alone and 32 of them share one modem. So nothing made way for a video call either.

## Pacing

Datagrams now wait in the peer, and the modem gets 5 ms of them at a time (`33a2915`). That commit also brought the controller below,
and left the publisher alone. With 100 peers, 15 s and clumps of 80, on the sampled vote:

| Lines | Queue | p99 before | After | Events stamped again, before and after |
|---|---|---|---|---|
| 50 Mbit/s | 10 ms | 1,763 ms | 799 | 766, 0 |
| 50 Mbit/s | 30 ms | 12,819, and 20% refused | 751 | 53,308, 0 |
| 15 Mbit/s | 10 ms | 3,142, and 42% refused | 810 | 1,616, 0 |
| The reference mix | 10 ms | 2,201, and 7% refused | 876 | 1,594, 0 |
| The reference workload, 1,000 peers, 20 s | 100 ms | 741, upload 2.97 | 743, upload 2.98 | 0, 0 |

The "after" column is from the first build, before the corrections below. With all of them and the council, `short-queue` has a p99 of
956, 930 and 765 ms on seeds 21 to 23, and queues of 10 ms and of 1 s give 732 and 728 ms.

A queue of our own can also be sorted. On `bloat`, letting votes and then pushes pass answers took p99 from 4.8 and 7.2 s to 4.5 and 4.7 s.
With pushes and answers in one class it was 4.9 and 5.8 s.

## Two controllers

A peer seldom fills its line, so a controller that learns only from its own traffic learns during the burst that needed it. Both rivals
therefore start with probes: paced trains whose delivery rate is the same whether the queue drops or delays. Both read the queue from the
lower quartile of all links' one-way delays, since only the modem delays them all.

- **Google Congestion Control**, from WebRTC, with TCP's halving in place of its gentler cut. It probes for as long as it runs.
- **LEDBAT++** (`8f5c135`, removed in `906674f`). It shrinks in proportion to the delay over 25 ms, and grows by a constant.

100 peers on the reference lines, with other traffic on 30% of them for 11 s. "Worst queue" is the worst second of the worst line, from 2 s on.

| | p99 (ms), GCC | LEDBAT++ | Worst queue (ms), GCC | LEDBAT++ |
|---|---|---|---|---|
| A call, 10 ms queues | 746 | 731 | 2 | 2 |
| A call, 100 ms | 730 | 728 | 5 | 7 |
| A call, 1 s (two seeds) | 731, 748 | 736, 751 | 5, 109 | 5, 106 |
| A TCP upload, 100 ms (three seeds) | 2,065, 2,579, 1,761 | 2,125, 2,559, 1,731 | TCP fills it | TCP fills it |

We expected a clear winner and got a tie: the pacer and the probes do nearly all the work. Beside TCP, GCC's slowest delivery was
3.1, 4.9 and 2.8 s against 6.8, 8.6 and 4.4. We kept GCC for that, and because LEDBAT++ as built never rises above its first measurement.

## Wrong guesses

- **A probe's losses are its own doing.** With 5% loss or 46 ms of jitter each probe found a little less than the last, and fast lines sank
  to the floor (fuzz seeds 2230 and 4384). A probe that built no queue now counts as whole.
- **The way back shows the noise.** A peer whose *downlink* was full then took every delay for noise, and overflowed its uplink. Noise is the lesser of the two ways.
- **Acknowledgements can wait like anything else.** With 20 ms rounds every pacer was full at its first rate, so every probe timed out and no rate ever rose.
- **Whatever has waited 200 ms may as well go.** A seat on a 1 Mbit/s line wants 75 kB/s and a call leaves it 62, so it filled a queue of 1 s.
  A congested peer drops instead. When it dropped heartbeats too, it measured its own drops as loss, and never recovered.
- **Yielding is always right.** Beside a TCP upload, 15 Mbit/s lines yielded down to 0.3. Delay alone now leaves a peer a third of its line.
- **A missed round should start a probe, or stamping should allow for the measured queue.** Neither helped, and both were dropped.

## What falls short

- **TCP uploads.** `shared-uplink` passes its conditions on the call (200 peers: the worst queue is 15 ms, and every call has its share). But its p99 is
  1.8 s against a limit of 1.3, with 19 hung calls. Uploads into queues of 1 s on 30% of the lines give a p99 of 11 s, as they did before, and some misses.
- **The slowest line beside a call** has too little left to publish well, and its queue still reaches 80 to 170 ms in its worst second.
- **The slowest line can lose its own parcel.** `clock-skew` at 500 peers, seed 12, once had a sort skew of 1,438 ms against a limit of 1,000, and no clock was to blame. A 1 Mbit/s peer went from 36 links to 44,
  its rate fell to the floor, and it stamped 8 events again. It was sending only about 20 kB/s, so we suspect handshakes, which the pacer does not hold back when others dial. This is not fixed.
  A build from a few minutes later had 171 ms on that seed, by luck.
- **A policer** that drops with no queue at all is taken for random loss until it drops half of a probe.
- **Real peers.** An idle world of 100 once refused 4% of its first calls. The simulator never showed that, with the old code or the new. Our guess is a rate
  that was measured too low at the start and never again, so a peer now probes when it wakes. `swarm scenarios/wake.toml --peers 20`, on a machine with
  three to four times as many busy threads as cores, refused nothing in one run and 17% in another, and three runs at once starved. That settles nothing: it needs quiet machines.
