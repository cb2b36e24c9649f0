# A network that reads the votes, and cheaters in the fuzzer

**Problem.** Three ways to break the sampled vote were found by hand, after some 25,000 fuzz seeds had
passed. A lab that misses those cannot vouch for the vote that replaces it. All figures are simulated.

## Why the lab had missed each

| Failure | Why it was missed | What finds it now |
|---|---|---|
| Delays alone seal two sets | No delay ever looked at a ballot. A split needs some 140 peers each to hear the dissenters first and almost none of the majority, in three steps running. Random jitter never does that, and a partition stops the small side. The vote's own trials had liars that saw everything, but blind delays. | `intercept.split` |
| A lying contact stops honest members as `diverged` | The fuzzer drew no cheaters. `cheaters.toml` has no outage, and only a member whose world has stalled asks a contact. Contacts were three random peers, and a cheater named its honest jurors as advisers, who then outvoted it. | The cheat `lying_contact`, with any power cut |
| A lying contact erases a delivered event | The same, and the peers that are ahead must also be the last to return. | The same, with a blackout that ends in two steps |
| A gang rejoins until it owns a jury | Every cheat was a lie in a message, and this one tells none. It also takes minutes, and no run with cheaters was longer than one. | The cheat `rejoin` |

Check out `46b9318`, which still has the sampled vote, to repeat these. `murmuration-lab` is left out.

| Command | Result |
|---|---|
| `fuzz --scenario scenarios/known/split-vote.toml --from 1 --seeds 8` | Two worlds in 5 of 8 seeds, with 200 unmodified peers, no liar, no crash and no planted luck |
| `fuzz --scenario scenarios/known/lying-contact.toml --from 1 --seeds 60` | One liar of twelve: honest peers stop in 48 seeds, and 5 of those also have two worlds |
| `fuzz --from 2000000 --seeds 2500 --max-peers 25 --max-failures 1000` | Of 2,391 random seeds, 35 broke a promise and 14 got stuck. The first is 2000078, a lying contact. Two of them split, 2001428 and 2002250 |
| `fuzz --from 2000000 --seeds 6000 --min-peers 150 --safety-only` | Of 24 large random seeds one failed, as `diverged`. **None split**: the scenario finds that, and so few random draws did not |
| `sim scenarios/known/rejoin.toml` | 30 cheaters of 300 evict their healthy victim within 300 s, though not within 120 s. It takes three minutes, so the tests leave it out |

## Where the adversary stands

It sits between each machine's transport and its peer, and handles frames, not packets.

- **Not one global scheduler,** as the hand-made attack had. That would see every peer's step at once, but the
  simulator runs machines on many threads, and a seed must give one run. Each interceptor knows only what its
  own peer hears and says, and a plan that is fixed when the strike begins. That was enough.
- **Not below the transport.** Whole packets tie a parcel's fate to the votes that share its datagram, and QUIC
  would take the delays for a dead link and dial again. How frames are packed is chance, so safety may not rest on it.
- **Against the sampled vote it knew no threshold.** A peer that is stuck gets one more vote now and then, the rarest set first, until it
  says something new. So it always steps on the most divided quorum. One small file reads the wire format.

**A wrong guess:** that a stuck peer could be given a vote for the hidden set after 1 s. Peers finished a step up to
4 s apart, so the early ones were fed backers of the hidden set while the votes for nothing were still to come, and the
world sealed that set after all. With a wait of 4 s, the same seed split, and so did 2 of the next 3.

## Twins

A twin is the shipped peer run twice under one key. Two machines with one key would be more like a copied folder, but
the transport keeps one connection for each identity, so the twins would only have taken turns. Both therefore live in
one machine, each speaks to one side of the world, and during a partition each hears only its side.

## Against the council

The council needs no quorum of any kind to time out, so the trickle and all its state went. A frame's fate is now a pure function of the
seed, its receiver and what it says, and a split attacks every round, not one. Councils can be shrunk, so a world of twenty meets a handover
every 96 rounds. `sim scenarios/handovers.toml --seconds 10000 --seed 8201` had 1,070 of them at `6338a4a`, with one world and no miss. That run
did fail one limit: the world once stopped for 4,120 ms, where 4,000 are allowed. The network holds up two attempts by 2 s each there.

None of what the fuzzer found broke safety within the bound. All were worlds that did not recover:

| Seeds | Cause | Fix |
|---|---|---|
| 2000063 | Newcomers that restarted before they saw their own join were blank, in rounds that had no quorum without them | The log keeps earlier runs' nonces (`85812ae`) |
| 2000677, 2001452 | A suggester's pause grew faster than the voters' wait for it, so on a quick network no late attempt could succeed | The wait begins after the pause (`19cb56d`) |
| 2001058 | Collectors that answered pings and nothing else were shunned only when rounds were sealed | Repeated votes try the other collectors (`71c3194`) |
| 2000344, 2001437 | With 20 ms rounds, a probe's acknowledgement waited in the far pacer for longer than the probe waited for it, so no uplink was ever measured | Probes wait longer, and repeats yield to a queue (`3fb9e2a`) |
| 233 | A peer far behind asked for proofs that nobody kept, and so used up the rate limit that its replay needed | It asks only links that are near its head (`0862467`) |

The fourth looked like a want of processor time, and was worse with none charged. Among 24 peers with no fault, the median was 5.0 s. The longer wait for
probes alone gave 1.5 s, holding back repeats alone 5.4 s, a patience that grows with the queue 8.9 s, and the first two together 0.16 s.

After those fixes, 8,454 hostile seeds (from 2008000, 2011000, 2020000 and 2030000, on four commits up to `85a6cac`) broke no promise within the bound. A seed costs 0.6
core-seconds. Two known failures remain:

- **2030303.** Everyone returns at a new address, and every contact is a newcomer that never got in. No protocol could recover, but the lab does not see that.
- **2003477.** A lone seat that has restarted holds when any peer claims to be ahead of its disk, even a liar that is no member. Its operator can overrule that.

## Planted bugs

`scripts/plant-bugs` needs a seed that breaks a promise with the bug and passes without it. It tries worlds of up to 12 peers, from seed 2000000.

| Bug | Seeds until caught |
|---|---|
| A seat ignores its lock | 2 |
| A lock yields to a certificate from before it | 69 |
| A seat locks in an attempt that it has left | 135 |
| The quorum is one seat short | 10 |
| The quorum allows for no liars | 71 |
| A seat counts as often as it signs | 3,108 |
| A proof's signature is not checked | 850 |
| A council bears the average share of liars, not the most that a draw can seat | 287 |
| The next council takes over rounds that are open | 48 |
| History is replayed without its proofs | 264 |
| A restarted seat takes its log for sure | 73 |
| A council forgets its liars when a seat goes | 4, of `known/twins-across-cuts`. 6,000 random seeds missed it |
| A vote is sent before it is synced | 4, of `known/slow-disks-lose-power`. Random seeds caught it at 1,505 on one commit, and missed it in 8,000 on another |
| An emptied disk is taken for sure | 1, of `known/emptied-between-cuts`. 8,000 random seeds missed it |
| Restarted seats need no larger quorum | 1, of `known/restored-backup`. It was not run to the end on random seeds |

**A plant showed a hole in the adversary.** The stale certificate survived 6,000 seeds and 72,000 attacked rounds. The network delayed an old quorum, as it
should, but then delayed the suggestion that rested on it just as long, so a newer suggestion always won. Liars had the same trouble with cuts of random size:
the quorum without a margin took 1,049 seeds and the average draw 3,885, until seeds with cheaters were given several even cuts.

**Random seeds are weak on disks.** The grown quorum bears one forgetful seat, so such a bug shows only when several particular peers fail in one order. Four plants therefore
have a scenario of their own.
