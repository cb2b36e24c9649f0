# 5001. Racing a fast proof against the two votes

**The problem.** [5000](5000-the-rules-of-one-vote.md) allows a proof from one vote, but that needs nine tenths of the seats, and so the farthest region. In the trials, hubs kept every certificate back for 150 ms. A silent tenth then cost 120 ms, and `hitches` 50.
One vote should never be slower than two, and a calm world should still save the precommits.

## The design

A seat prevotes its draft at once, as before, and backs it. That is free, so each hub sees in every round whether p backers came before the proof. It picks one of [three paces](../crates/core/src/council/exchange/race.rs): two votes alone, a race, or keeping the certificate back.
It tells its seats with each proof whether to hold their sets. A seat whose set comes after its prevote signs again, as a holder.

A round is thus sealed one vote after the later of two moments: when 89 to 92% of the seats have the draft, and when 55 to 59% have the set.

## Results

All figures are simulated p50/p99 in ms, from one seed each. Each row compares one build with and without backing. The processor time is that of all peers, as the simulator charges it.

| World | Trees | Two votes | One | Processor time |
|---|---|---|---|---|
| 300 peers, 15 s | Old | 579/687 | 517/625 | −4% |
| 1,000, 8 s | Fast | 605/772 | 533/695 | −2% |
| 3,000, 8 s | Fast | 618/709 | 544/630 | +8%, before the cure below |
| `one-continent`, 1,000, 10 s | Fast | 428/491 | 340/406 | 0% |
| `hitches`, 300, 15 s | Old | 614/796 | 545/755 | +12%, racing throughout |
| `hitches`, 400, 15 s | Fast | 600/839 | 544/793 | +4% |
| 400, from 2 to 5 s after 12% have crashed | Fast | 614/703 | 614/701 | +2% |

No row had a miss or a contested round. The p99.9 of `hitches` was worse in both runs: 1,072 against 1,008, and 1,302 against 1,177. Real peers were not timed for this change alone.

**The backers set the pace, and the holders do not.** Among 3,000 peers the last backer that a hub needs comes 30 to 135 ms after its quorum, depending on where the hub is, and the holders are there by then. On one continent it is 10 to 40 ms.

**It saves less work than we expected.** Over half of the seats get their sets after their drafts, and sign twice. Every peer checks two messages in each proof.
Among 2,048 seats the holders also changed so much from round to round that the last proof's sum of keys was of little use. We take that for the 8%. A peer now keeps the sum of holders and backers together, and subtracts the backers'. The row of 1,000 has that cure, and 3,000 were not run again.

## What failed

- **Waiting 30 ms for the set before the prevote,** to save the second signature. It cost 20 ms both on the globe and on one continent, and saved 2% of the processor time.
- **Passing holders' votes on sooner** changed nothing.
- **A fixed wait of 130 ms for the backers.** Hubs in America need 150 and those far from it 40, so each now learns its own. It learns only from rounds in which the precommits could have won, or liars could stretch the wait in every round.
- **Asking for no holders until six rounds had gone well.** Those rounds alone are 3% of a run of 20 s. A hub now begins with the race.
- **Racing in a famine.** A race has three waves of sums. In `famine`, seeds 1 and 2 had 109 and 1,394 hung calls, where two votes had none. A fast proof that came just after a precommit also made a step look short, and so kept seats impatient.
  Now only precommits are timed, and a slow world runs no race. Those seeds then had no hung call, but seed 3 had 7, against none with two votes. Stopping the race at any slack at all would have turned one vote off on all busy machines.

## What it costs when hubs fail

With certificates kept back, the rounds in flight are one step further from a precommit. If so many hubs fail that p is out of reach, the oldest of them wait as long as the rest.
In `known/hubs-lie-in-a-drawn-council`, where 16 of 70 seats turn at once, the longest stop grew from about 1.1 s to 1.7 s, and one of ten seeds had 12 hung calls.

## Coded pieces

In that design a draft carries the seat's own erasure-coded piece, so every backer is a holder. It was not built. A model gave it 3 ms over holding the whole set on lean trees, and trials gave 652 and 711 ms among 10,000 peers, at 81% of a hub's line.
Since the holders no longer set the pace, it would gain no time on these trees. It would save the second signature and its sums, and the second message in each proof.

It would need hubs to swap all bodies before they draft, which is what filled their lines. Any f + 1 pieces must rebuild the set, so the argument must be made again for a wary quorum's old disks. Seats could no longer judge a set's fairness, so something else must stop lying hubs from censoring.
And all peers must treat pieces that do not match their root alike. The time that is left is in the backers' way to the farthest hubs, so votes that go there directly, and shorter rounds, should come first.
