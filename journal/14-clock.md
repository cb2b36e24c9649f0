# A clock that one peer cannot move

## The problem

EpTO's logical clock takes the largest timestamp that it hears, so one peer can drag everyone anywhere.
Closing a round also needs its end to mean the same moment everywhere: a publisher that is 150 ms
behind contests the round.

## What we built

Logical time runs with the local timer and steers toward the median of the jurors' clocks, allowing
half the round trip. An error of over half a round is corrected at once, before the next reading. So a
jump of hours, to zero or to the maximum does nothing at all. Errors under 3 ms are left alone, since
chasing them would turn any bias in the delays into a drift of the whole world. Simulated peers stay
within about 3 ms of their jurors.

## Timers at half or double speed were the hard case

Steering keeps such a peer's clock near, but its round trips are wrong (we saw 0 to 15 ms for 50), its
uplink looks congested, and its parcels are late. So the core first corrects the timer itself, by the
median pace of its jurors' timers, and everything else sees only corrected time.

`sim scenarios/clock-skew.toml --peers 1000`, the other peers' p99 before and during the skew:

| | Before | During |
|---|---|---|
| Timer correction alone (30 s run) | 742 ms | 1,408 ms |
| Also stamp two rounds later while the clock keeps lagging (40 s run, whole-run p99) | | 744 ms |

The correction takes about 2 s, and the five rounds that were contested meanwhile were enough.

## A wrong guess

To correct sooner we halved the span over which paces are compared. Then healthy worlds of 100 and 300
peers fell apart, with half of all calls refused. We blamed the uplink probe and fixed two real bugs
there before logging every change of rate showed 109 timer "corrections" of about 13%. A link's first
pulses wait for its handshake and then arrive together, so at start-up *every* juror looks fast. The
wrong pace then spread by the median. A link now counts only after a second alive, and only when half
the jury has been sampled.

We had also thought that a pause could not imitate a slow timer twice running. The fuzzer's seed 4835
paused four peers in turn for 3.47 s. Each time the waiting pulses came at once and looked eight times too
fast, every peer sped up, and no event made its round again. Pulses that arrive bunched no longer count.

## Timers that kept each other fast

Paces were compared between *corrected* timers, so any common pace was as stable as the true one. In the fuzzer's seed 2100168 a quarter of the peers
claim to run twice as fast, and 29 ms of jitter makes each reading uncertain by a tenth. The median was then often 8% high, peers followed it one by one, and a minute later
all ran three times too fast. In seed 2216662 they reached the limit of eight. We first took these seeds for lost hellos, since restarted peers never got past their fences.

Giving each link one say did not stop it. So a heartbeat now says whether its timer is corrected, and such a neighbour counts for the listener's own raw pace.
In the story for this, five of twelve peers still stayed at eight times: their idle neighbours seemed silent, and gave no readings. A correction that nothing reviews for 10 s now lapses.

The same liars zeroed the uplink's estimate of jitter, which was a lower quartile. Jitter then passed for a queue, every rate fell to 50 kB/s, and the votes waited in the pacer.
The way back now counts by its median. Seed 2100168's scenario with 24 other seeds (`fuzz --scenario FILE --seeds 24`), before corrections could lapse:

| | Recovered | Stuck | Excused |
|---|---|---|---|
| One say for each link | 5 | 13 | 6 |
| And the flag | 7 | 12 | 5 |
| And the median, without the flag | 16 | 5 | 3 |
| Both | 22 | 1 | 1 |

## Limit

A timer that is off by less than 8% is not corrected. Steering copes, but that peer misjudges its uplink.
