# The council, as users meet it, and its math

Putting the council behind the library and the command line, and working out [its numbers](../docs/math.md), turned up four things.

## One request a round cannot make one in a billion

A peer that no push reached used to learn of a seal from heartbeats, for free. Now it has to ask for the proof, which takes 7.5 of the 40 rounds
before it can even begin to fetch. It asked one near link and one at random each round, and only the random one is independent of why it was missed.

| Option | |
|---|---|
| One random holder a round (as it was) | Fails once in 15, so 12 tries give 10⁻¹⁴, and 1.4 × 10⁻⁹ over 10,000 peers and 12 rounds, with nothing lost in the fetch |
| Proofs in heartbeats | 370 bytes to each of 32 links each round is 0.9 Mbit/s. Not built |
| **As many holders as it hedges for parcels** | 2 in the reference world, which gives 2 × 10⁻¹⁹. It costs nothing unless a proof is overdue |

The allowance for the wave went from 15.5 to 13 rounds, since no peer has to vote again to follow a seal.

**A check that failed.** `murmuration-lab misses --seed 2` holds the bound, and also its main term, against simulations. The bound held. The main term,
which counted the fetch alone, was too low at 30% loss: 4.5 × 10⁻³ at 7 rounds, against 1.1 × 10⁻² seen. That was the new stage showing. The term now has
all three stages, and passes on the same seed, 11 times too high at its closest. So the tail for a straggler is really some rounds longer than it was.

## Live, but not yet seated

A test starts five peers, waits until all are live, and kills two. The world stopped. A newcomer could publish 32 rounds after its join, but sits only from
the next term's start, up to 32 rounds later, so the council still had four seats. Making the test wait would have left the same trap for users. In a world of up to 48,
a newcomer now stays `joining` until it sits, which takes 16 more rounds on average. In a larger one, a seat more or less hardly matters.

## Erasing a vote key too early

A leaver erases its vote key, so that a stolen disk cannot help to forge the past. Our first rule was to erase it when the leaver is not on the roster. But a
newcomer that quits with its application in flight is not on the roster *yet*, and neither is one that is still replaying an old one. The key would then be listed and
lost, and a world of two would stop for good. So a peer erases it only if this run's nonce has been sealed, and it has not applied since. The story
`a_newcomer_that_quits_at_any_moment…` fails under the first rule. A peer that crashes, or is evicted, keeps its key.

A leave now takes up to 80 rounds, and the fixed 10 s could cut one short in a world with long rounds, or just after a restart. A peer that is cut off gives up
after 100 rounds, and one that is live has 200. At first "live" meant its phase at the hundredth round. In a run on real processes the world held for 0.9 s
just then, a leaver went with its seat still needed, and the last peer was stranded. The 100 rounds now count from the last round that it delivered.

## When to warn, and what to refuse

We expected some slack between "a tenth lie" and "the draw is unsafe". There is little: the seeds that liars must try fall from 2¹⁰⁰ at 10% to 2⁴⁷ at 12% and 2²⁹ at 13%.
So the warning comes at a fifth above the setting, and not at half. In a world of three, one eviction makes 10% into 15% of two peers, which is still nobody, so it also takes
room for one more whole liar.

A world's settings never change, so `world new` judges a council by the largest world: with 64 seats and a tenth of liars, a big enough roster gives a quorum of nearly every seat.
Peers themselves accept any settings in range, because the lab needs small councils in small worlds.
