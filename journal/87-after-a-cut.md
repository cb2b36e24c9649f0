# Being usable after a cut

With the sampled vote, real peers on lines of 8 Mbit/s each way took up to 48 s to be usable after a cut, and flapped between `live` and
`catching_up`. The aim is twice the time that the missed bytes need in the spare downlink, plus 3 s, with no flapping.

## Measuring it

`heal-minority` cuts a quarter off for 12 s. `heal-split` cuts the world in half, so that it stands still. The checker's `recovery` figures
go by calls and deliveries alone: the last call that found a peer not live, the last that was refused or slow, the last late delivery, and relapses.

The first drafts offered 2,000 events/s. With no fault at all those lines refuse 21% of that, so nothing could have passed. They refuse nothing
at 1,300. The scenarios offer 1,000, which gives the minority 5.6 s, counting payload only.

## The minority: the roster was slower than the download

We expected the download to be the bottleneck. It took 3.4 to 5.1 s, and no downlink dropped a packet. But 12 s of silence gets a member evicted.
It caught up, was live for 2.5 s, reached the round in which the eviction took effect, waited to be off the roster, applied, and waited another
window. That was 9.1 s, with a relapse for most.

- **An application now answers an accusation, or ends an eviction that is under way.** The open rounds stay as they were, so the member
  may be inactive for some rounds in between, and it has lost its seat. A leave cannot be undone that way.
- **A peer applies as soon as it sees that it has been away for long,** while it replays. It does so for 4 s only, so that one which can never
  catch up does not keep a seat. These two took publishing from 9.1 to 3.8 s on the same two seeds.
- **`catching_up` ends at half a window behind,** not at a whole one, where a peer cannot yet stamp anything. Until then it takes no listeners,
  and its links do not choose it as a relay.
- **The download hedged every piece,** since all were later than the first guess of 600 ms, and so asked busy servers for up to three copies. Late now means
  late among the pieces under way. With pieces of 64 KiB in place of 128, two seeds went from 5.2 and 3.5 s to 3.9 and 3.2.

A longer silence before an accusation would only move the problem to longer cuts. A peer whose eviction is sealed still needs about 4 s from its
application, however little it missed.

## The even split: a stall that renewed itself

Peers said `live` within 0.5 s, and were of little use for 10 s or more. At 2,000 events/s the world had not recovered when the run ended.

1. The open rounds had different parcels on each side. Their second attempt began before gossip had mended, so a suggestion reached one side
   only, and they needed a third. That took 4 s.
2. Every publisher then stamped 3 s of calls again, into one or two rounds. Those were contested for 2.5 s, in which the window filled
   again, and voided the parcels behind them. And so on.

| At 100 peers, three seeds each | Until the last refused or slow call |
|---|---|
| Each publisher waits for up to 19 rounds, at random, before it stamps held calls again | 7.5 to 11.1 s |
| Also, seats prevote the empty set in the second attempt at a round that is over 4 s old | 5.5 to 7.0 s |
| The empty set without the wait (two seeds) | 8.8 and 9.9 s |

We kept both, with a wait of up to 15 rounds. A peer also holds until the rounds that ended during the stall are sealed, since they come by fits and starts.
While no certificate comes, a seat repeats only the next round's votes, which cut one run's bytes by 11%.

These did not help, and were never committed:

- **Refusing the held calls** (6.4 and 9.1 s). Games try again at once, so the burst is the same.
- **Refusing calls while the window is full.** No change at 1,000 events/s. At 2,000 it was worse: 381 hung calls against none.
- **Sending a certificate of prevotes along with the timeouts,** and **having a peer that is behind decline to collect.** No change.

## Where it stands

Seconds from the heal. The runs with 1,000 peers offer 700 events/s.

| | Live | No call refused or slow | Relapses |
|---|---|---|---|
| Minority, 100 simulated, seeds 1, 21, 22, 31, 32 | 3.4 to 4.4 | 4.4 to 5.5 | 0 |
| Minority, 1,000 simulated with 256 seats, seed 22, 28 s of load | 4.1 | 4.1 | 0 |
| Minority, 24 real, seed 41 | 5.0 | **6.9** | 0 |
| Split, 100 simulated, the same five seeds | 1.6 to 2.2 | 4.9 to 6.4 | 0 |
| Split, 1,000 simulated with 256 seats, seed 21 | 2.2 | 4.9 | 0 |
| Split, 1,000 simulated with 1,000 seats, seed 23 | **9 for most, over 12 for some** | **over 12** | 0 |
| Split, 24 real, seed 41, twice | 3.0 and 2.4 | 8.4 and 4.1 | **3** and 0 |

The real runs are `swarm --peers 24 --genesis --program`. The 256 seats are `council = { seats = 256, liars_percent = 2 }`. With those, seed 21 of the minority had one relapse
in each of two runs. In the first, a peer was live in mid-replay, because the links that answered had been cut off with it. The second we put down to a suspect that
was live just before its eviction. Both now stay `catching_up`, but that seed was not run again. On an earlier commit, seed 11 at 100 peers delivered late until 5.7 s.

**What falls short.**

- After a split, peers are live within 3 s, but the held calls and the games' retries then fill the world for 2 to 4 s more, and the busiest publishers are told to wait.
  The scenario allows 3 s for that too, so it fails, and is listed as an open bug.
- With 1,000 seats, all on such lines, the split takes far longer. The collectors' uplinks must carry three steps of 32 rounds at once.
- The real runs shared a saturated machine. A first pair, in which peers waited for a core 62 to 80% of the time, failed widely: the split was live after 7.9 s with
  16 relapses, and calls were refused to the end. The ones above had a higher priority, and waited 27 to 34% of the time. We could not reproduce the 3 relapses.

## Also found

When 39 of 40 peers left at once (`shrink`), the world stalled for up to 4.4 s. Gossip was sized for the one member that would stay, so parcels were not pushed
to the 39 that were still voting. It is now sized for all who are listed, and four seeds of four pass, where one of three did.

A peer that had to skip to a checkpoint chose one from the answers of the last 400 ms, but after a long stall it asked only every 3 s. With no answer in hand it began again by
asking for the rounds that nobody retained. It now asks at the moment that it gives up on those. In a story of five peers with a cut of 30 s past retention, healed at ten
different moments, it was level after 1.3 to 1.7 s, where it had taken 2.5 to 6.1 s.
