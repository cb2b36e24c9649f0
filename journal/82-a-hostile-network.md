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

Check out the commit that added this file to repeat these. `murmuration-lab` is left out.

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
- **It knows no threshold.** A peer that is stuck gets one more vote now and then, the rarest set first, until it
  says something new. So it always steps on the most divided quorum. One small file reads the wire format.

**A wrong guess:** that a stuck peer could be given a vote for the hidden set after 1 s. Peers finished a step up to
4 s apart, so the early ones were fed backers of the hidden set while the votes for nothing were still to come, and the
world sealed that set after all. With a wait of 4 s, the same seed split, and so did 2 of the next 3.

## Twins

A twin is the shipped peer run twice under one key. Two machines with one key would be more like a copied folder, but
the transport keeps one connection for each identity, so the twins would only have taken turns. Both therefore live in
one machine, each speaks to one side of the world, and during a partition each hears only its side.
