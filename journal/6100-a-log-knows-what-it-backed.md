# 6100. A log knows what it backed

**The problem.** [One vote](5000-the-rules-of-one-vote.md) had weakened one promise of progress. If a third of the seats start from copied folders and the rest are rebooted, a certificate needs every seat.
If their logs also backed two sets, neither set could be released, and the world held where two votes would have gone on ([5800](5800-attacking-one-vote.md#what-stays-open)).

## The options

| Option | Verdict |
|---|---|
| Show that two votes had the same limit | They did not |
| A blank seat disowns what its log backs | A full copy, which has forgotten nothing, would then count as forgetful. That weakens the bound on disks |
| Raise the fast quorum until blank seats' dissent is enough | Half of the seats dissent from each set, and blank ones count only among q. No threshold does it |
| **A seat that names the set it backs signs as `Sure`, whatever its disk** | Chosen |

**The wrong belief** was that either set may have a fast proof if the blank seats have forgotten enough. But only a `Sure` run backs a set, and a seat has at most one such run in a round.
A disk can lose a backing, and can never gain a false one. So "I back no set" may be a lapse, and "I back only this set" cannot be. The seat only repeats a vote that its `Sure` run could have signed.

That takes one arm in `Voter::claim`. No threshold of a release or a certificate changes, and nothing on disk does.

## The fast quorum falls

The fast quorum was q + ⌊w/2⌋ because two halves of a rebooted quorum were doubtful. They are now sure, and seats that back nothing dissent from both sets. So it is what it would be if nobody rebooted.

| Seats | 66 | 100 | 1,000 | 2,048 |
|---|---|---|---|---|
| Before | 60 | 90 | 885 | 1,885 |
| Now | 55 | 84 | 826 | 1,801 |

These are simulated p50/p99 in ms, on one seed. The first row compares this change and [that of the race](6101-what-one-vote-costs.md). The others also have the cheaper sums, and a slow start that spares idle machines.

| World | `01a52e50` | `41acd9d8` | Now |
|---|---|---|---|
| 1,000 peers, the last 5 s of 8 | Not run | 520/635 | 511/604 |
| `hitches`, 400 peers, 10 s | 613/870 | 565/829 | 528/771 |
| 400 peers for 8 s, of which a tenth lose power after 3 | 612/728 | 607/775 | 528/739 |

In the last row one vote sealed 148 of 165 rounds, where it had sealed 38. Its p99 is still 11 ms over that of two votes on the old trees.

## Releases that nobody needed

In `hubs-lie` every hub turns at once, and the world stood still for a second longer with one vote. Our first guess was that a seat's patience had gone stale, since only precommits are timed. A trace showed the same patience in both.
But attempt 1's certificate took 1.1 s to reach the median seat, and not 0.3. Lying hubs had given their seats many drafts, and the standbys answered each of those seats with a release of many sums. A seat that only backs its set ignores those until attempt 3.

A holder's release now signs that it holds, which counts as sure, and before attempt 3 collectors answer only those. These are simulated runs of 300 peers for 10 s, on seeds 1 and 2. The last row also has other changes of the same hour.

| | Longest stop (ms) | p99 (ms) |
|---|---|---|
| `01a52e50` | 1,438 | 2,557 |
| No seat holds its set | 1,450; 1,384 | 3,441; 2,814 |
| One vote | 2,475; 2,232 | 3,959; 3,868 |
| With early releases for holders alone | 1,869; 1,636 | 2,873; 2,952 |

## The searches

Every honest seat may now also restart from a full copy, which signs as blank and has forgotten nothing. The search of progress had assumed that blank seats back nothing, which is how it missed the fault. It now lets seats of any memory back either set.
The searches of one round were run again, but for that of four attempts, which has no backing. All 21 planted bugs that concern fast proofs were caught, and the others were not run again.
Of the planted bugs, two are new: a backer that signs its release with the memory of its disk is found stuck, and a seat that is sure of backing nothing splits a council. A fast quorum of one less is still found stuck.

## What stays

- **Hubs that all lie can have each seat hold its own set,** and a release is then one sum for each dissenting seat. A story now does that. The world went on 1.9 s after the hubs died, both among 120 and among 250 seats, on a virtual clock.
  Among 2,048 seats a release is 601 sums. By calculation one line of 50 Mbit/s would take 40 s to release them all, and less as released seats' votes add up again. That was not run.
  Signing a few bits of a salted hash would bound the sums, but liars can grind sets that share them for several attempts. We kept the simpler rule.
- **Case (a) of the bound** asks that releases have only `Sure` votes, as certificates must. That is no new exposure. A false release takes as many liars and old disks as a false certificate of the same memories.
- **A fast proof and a rival proof of precommits name no culprit,** since an honest backer can sign both. Two proofs of different attempts never did either.
