# Searching the council's vote

**The problem.** Tendermint has a proof, but our vote is not quite Tendermint: it has no first proposer, its quorum is smaller, 32 rounds are open at
once, and its seats restart from disks that may have forgotten. Rules for forgetful replicas are often wrong. We wanted every run of the shipped
code at small sizes, with old votes in flight for ever, and a check that the stated bound is the true one.

## Three searches, not one

One search of whole peers is out of reach: a handover takes 65 rounds, each with its own vote. So the searches follow
[the proof](../docs/proof.md#the-proof), and each checks what another assumes: one round's vote, the truth of each vote's memory across rounds, and one council for each round.
The price is that the joints are on paper, and that a few lines of `Peer` are imitated rather than run.

## Stories in place of global states

The search of the old vote went through global states, and [took 900,000](30-vote.md) for five voters and two attempts. A `Seat` with its log and its fence has 21,792 states by
itself in three attempts, so five of them are hopeless that way, with `stateright` or without. We did not build it.

Seats affect each other only through certificates, and a certificate never expires. So all that one seat can learn of the others is the order in which certificates came to exist.
For each such order, the search goes through one seat's states and keeps the best sets of votes that it can have sent in time. It then tries to give each seat
one of those so that every certificate passes the shipped `is_quorum`. Only that last step knows n, f and r. Twenty seats thus cost little more than three, and a liar can sit among
ten, as it would in a real world. The old search had to put one among four.

Three simplifications lose no run: timeouts are certified for free; a liar sends everything at once; and a rollback goes to before the round, since the seat can get from there to any later copy.

The first version took 68 s for CI's size, with 81 million visits. Most went on orders that turn out to be impossible. Leaving precommits out until an order is known to be possible, and
visiting first the states that have sent most, made it 14 million, and with a vector for a map, 4 s.

**Progress** is checked seat by seat too. From each of its states a seat must be able to bring others to its attempt, time out in any later one, and prevote and precommit
the latest certified set. That composes to any connected quorum. It says nothing of timers: the fuzzer, not the search, found a livelock in which seats gave up before the suggester's pause ended.

## What they found

**No run within the bound seals two sets.** [The guarantees](../docs/proof.md#what-was-searched) have the sizes and counts.

**The bound is the true one.** With f liars, the fewest further faults that split a council, in two attempts:

| n, f, r | q, g | Liars in all | Rolled back | Emptied, besides r rolled back | Emptied alone |
|---|---|---|---|---|---|
| 1, 0, 1 | 1, 1 | 1 | 1 | 0 | never |
| 2, 0, 1 | 2, 2 | 2 | 2 | 1 | 2 |
| 3, 0, 0 | 2, 2 | 1 | 1 | never | never |
| 3, 0, 1 | 2, 3 | 1 | 2 | 1 | never |
| 4, 0, 1 | 3, 3 | 2 | 2 | 2 | 4 |
| 4, 1, 1 | 3, 4 | 2 | 2 | 1 | never |
| 5, 1, 1 | 4, 4 | 3 | 2 | 2 | 4 |
| 7, 0, 1 | 4, 5 | 1 | 2 | 3 | never |

The last column was a surprise. Where n + f is odd, a certificate that every seat signed still has a quorum with logs, so emptied disks alone never split it. The stated bound does
not need the rule that such a certificate has n + f + 1 − q logs, and that rule is what buys this. It has a test of its own.

**Planted bugs.** `scripts/plant-vote-bugs` edits the shipped source, so the searches have no switches for bugs. They catch all 32: five in the lock and the prevote, six in the quorums, two in
sync and recovery, two in progress, seven in the fence, and ten in the handover, the judge and eviction. One of them, two prevotes in an attempt, at first ran for over three minutes without an answer:
it makes far more orders possible, and none splits a lone seat. The search now stops as soon as one attempt certifies two sets.

Two bugs were missed as first written, and we changed the bugs, not the search. Moving every term's edge by one round is no bug: all peers still agree. And refilling a seat *from the roster that was drawn from*
is harmless at these sizes, where f covers every liar in it. The planted bug now seats a newcomer. So the search does not show that liars cannot pile up in a large council; that is arithmetic.

**Two things outside the bound**, found by reading while writing down what the searches assume:

- A vote signs its term's hash of history, and a checkpoint brings two terms. A false checkpoint can put the true hashes beside a false council. A peer that believes it can then be shown
  false certificates, and its precommits count in the true world. So a lying contact does not only mislead a newcomer: it gains that newcomer's seat, by passing its application on to the true world.
  We did not run the attack. The cure is that votes in those two terms are blank, since every later anchor hashes the checkpoint. The search of restarts now checks it, and fails on the old rule.
  It costs a peer with a blank log up to 31 rounds more before it is live, since its fence moves to the start of a term. Ordinary restarts pay nothing. Signing a hash of the council instead would have
  left a false first term free to seal a false fence.
- Answering protects a member from eviction, but nothing answers a mute. Without certificates, a gang can rejoin until it is most of a victim's neighbours.

## The price of blank terms

Blank votes after a checkpoint cost progress too. In `scenarios/known/skipped-seats.toml`, three of nine peers lose power every 15 to 20 s, and a third of the fuzzer's seeds retain only
20 rounds. Of 60 seeds, two held for good with every seat running, and one after later changes. In that one, seed 6, three of eight seats had lost their logs and two more had skipped, which
left three disks where four are needed. With the rule taken out of `Fence::on_skip`, it recovers. In all three, two seats had also been rolled back, where the world bears one.

The rule stays, and [the guarantees](../docs/guarantees.md#when-the-world-halts) state the limit. Neither way out was built:

| Option | Why not |
|---|---|
| Waive the rule when members vouched for the checkpoint | Those members may have left and turned since. A peer that they misled would again be a lying seat, which the bound does not count |
| Sign the council's hash in each vote, and waive the rule for a seat that has its log | It may well be sound, but it changes what every vote signs and what the search of restarts checks, and we have no proof of it |
