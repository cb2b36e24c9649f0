# Cheaters

This is the first attempt. [Suggestions](17-tiebreak.md) and [mutes](18-floods.md) have since replaced its bars on heavy
publishers, and met the target.

**The problem.** The vote had been tested against liars, and nothing else had. We built fourteen
attacks as a wrapper round the shipped peer (b9eb492), before any defence, and learnt first that the
simulator never reported an eviction, so that `evictions = 0` could not fail. It does now.

All figures are simulated p99s in ms, with a tenth hostile, from
`murmuration-lab sim scenarios/cheaters.toml --peers 200 --rate 200 --seconds 12 --cheat WAY`. The
spread was being tuned meanwhile, so the columns differ by more than the defences: with no cheaters the
p99 went from 996 to 749. The second column has snapshots on.

| Way | Before | After (c337392) |
|---|---|---|
| `equivocate`, `flood_events`, `flood_requests` | Given up: too much traffic to simulate in 100 s | 739, 1,686, 795 |
| `withhold_bodies` | 2,317 | 1,132 |
| `forge` | 1,755 | 1,209 |
| `last_moment` | 1,607 | 1,850 |
| `last_moment` at 1,000 peers (6 s at 100/s; then 10 s at 200/s) | 2,695 | 1,657 |

No attack made two worlds. What they attack is time: anything that some peers hold and others do not
costs a round another attempt.

**Who decides that a publisher is barred?** We weighed three ways, and built only the last.

- *The ledger*, by complaints. All peers would agree exactly. But the complaints must be sealed behind
  the very rounds that are under attack, some 4 s by our estimate, and a flood of 17 times capacity
  leaves no network to seal them on.
- *A leader for each contested round*, whose set all adopt. That ends any dispute in one attempt, but
  one leader in ten is hostile, and at ten rounds a second that is the p99.
- *Each peer for itself.* It acts within the flood's first rounds. Its cost is that peers differ,
  and every difference contests a round. Most of `conduct.rs` is there to end those differences.

**Wrong guesses**, in order. Runs were of 8 to 12 s.

| Guess | What happened | Then |
|---|---|---|
| A flooder's own links can keep it out, so far peers may forget it (0d9c904) | It came back through new links: 107 rounds contested at each peer, p99 2,602 | A minute's probation at every peer: 9 rounds, 1,508 (4430ea0) |
| Holes in a sealed set would give a returning flooder away | Too slow, as they must be sealed first: 1,969. Never committed | Count its heavy rounds on arrival |
| A barred flooder should lose all its parcels | Peers differ on who is barred, so its small ones contested rounds too | Bar only heavy parcels (e759cd6) |
| A ration of three streams is generous and safe | A flood swells the stream, and so the ration: 4,280 at 60 peers | Cap it at a fifth of the uplink: 3,202 (c337392) |
| Using fewer servers at once isolates a false one | It still drew each piece from all eight, so a newcomer among 1,000 peers never caught up | Draw the few once for each stage |

All ways together went 9,820, 6,228, 5,034, 4,571, 5,754 and 3,000 through these steps, were 3,213
and 3,266 after the next two, and then 9,272 and 12,299, unexplained, once the cap on rations and
other changes had come in. The last run gave 2,868. Single runs are noisy, and we cannot say that the late deadline (caee81e) or the early
request for lists helped there. **The target of 3,000 is missed**, and the test that demands it is kept
unchanged and marked as failing.

**What we would try next.** A contested attempt takes about 0.7 s, since it runs three steps and fetches
32 whole lists, and by our estimate it settles only three quarters of the disputed parcels. Lists sent
as differences, with the holds, would shorten it whatever the cheaters do.
