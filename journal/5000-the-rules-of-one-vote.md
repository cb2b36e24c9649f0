# 5000. The rules of one vote

**The problem.** An event crosses the world three times: in the hubs' reports, in the prevotes and in the precommits. The hops of two votes alone take 483 ms from Asia to Asia, and those of one take 402.
Among 5,000 real peers each vote took 304 ms ([4900](4900-where-the-time-goes.md)). So a healthy round should be sealed by its prevotes, with no weaker bound on liars or disks, and no loss of progress.
[The proof](../docs/proof.md#one-vote) has the rules, and [5001](5001-racing-the-two-votes.md) the timing and the measurements.

## Who must have the set

A proof of prevotes needs about nine tenths of the seats, or a bare quorum could not tell later which set may have been sealed. Earlier trials made all of those wait for the set. Their figures are simulated p99s in ms, and they had no rules for later attempts.

| Design | 1,000 peers | 10,000 | 10,000, with faster trees |
|---|---|---|---|
| Two votes | 707 to 715 | 875 | 717 |
| 88% of the seats prevote once they hold the set | 676 to 683 | 904 | 686 |

The slowest tenth sets that pace, and on real machines it is very slow. But acceptance only needs a *quorum* to have the set, as it does with two votes. So the rule has two counts: p seats **back** the set, which they can do unseen as soon as they have the draft, and q of them **hold** it.
Only the holders are bound, and each of them can suggest its set. [1203](1203-the-fast-path.md) had these two counts, but always sent a third signature.

Backing and holding are two more values of the memory that a vote signs. They are thus the same statement as any other first prevote, and go in the same sums, so a quorum of them is the usual certificate. A fast proof is such a sum under another label.
The price is a second message in the proof, which costs each peer a further hash and Miller loop, and about 230 bytes among 2,048 seats.

## The threshold

p = 1,801 of 2,048 is enough while nobody reboots, and the trials used it. After a mass reboot a release must outweigh as many old disks as a certificate does, and half of a wary quorum must still be able to make one. That takes q + ⌊w/2⌋, which is 1,885, or 92%. We took that, and a planted p of one less is found stuck.

## Releasing a seat

A bound seat needs to see that its set cannot have had p backers. A lying hub can give each of the 90 hubs another draft, so there may be as many sets.

| Option | Why not |
|---|---|
| A certificate of "not this set", for each set | The seats must agree on which sets to sign for. Ninety sets take over 50 further votes |
| Timeouts name the seat's first prevote | Their sums would divide, which slows every contested round |
| Seats sign one bit of their set's digest in each attempt, or a comparison with a pivot | Two digests can be ground to share 60 bits, and a pivot needs someone to choose it |
| Later prevotes count as dissent | That is sound only if all p are bound, and so wait for the set |
| **Each seat signs once which set it backs, if any, and a bound seat adds up the sums for other sets** | Chosen |

It needs no agreement, and no further round trip in the usual case: attempt 0's own prevotes are such votes, and a hub has their sums when it gives that attempt up. The new step is for seats that prevoted their own pools, which all differ, or nothing.

Liars can send their true votes one at a time, and each costs a pairing. So a seat checks 4 sums in attempt 0, only from its collector, and more in each later attempt.

## The searches

The [search of one round](93-searching-the-vote.md) gained backing, holding and releases. For two attempts it takes about 20 s. For three it had not ended after 22 minutes of processor time, so a second search assumes a fast proof and looks only for what could follow it. That takes two minutes.
Progress has a new part that is arithmetic: every mix of memories that makes a quorum of up to 19 seats, divided in every way between two sets, releases one of them.

No search found a fault in the rules. Of the bugs that we planted, two were missed at first:

- **Holding a set after attempt 0.** A seat no longer sends that prevote then, so nothing could count it. We dropped this bug.
- **A release by blank seats alone.** It splits no council that we searched, since so many blank seats leave no quorum of logs for the precommits. The second search does catch it, and the proof is simpler with the rule.

## What is weaker

- Case (a) of the bound now counts releases among the certificates whose votes must be `Sure`.
- A council that needs every seat, because a third are blank, can be stuck if those seats' logs still back two sets in one round. A blank seat could disown its log, but then a seat that has forgotten nothing would count as forgetful. We kept the bound.
