# Replacing the sampled vote with a council

Figures are calculated, unless they say otherwise. [guarantees.md](../docs/guarantees.md) has the protocol and its proof, and
[math.md](../docs/math.md) the sums. This entry has what else we weighed. The change itself is `7c757a6`.

## The problem

Each peer sealed a round on the word of 32 others of its own choosing. Two such samples need not share anyone, so a network that picks its
delays could show two peers two different majorities. It did, in 20 rounds of 20, with no liar and no crash ([82](82-a-hostile-network.md)). And the sample
needed 24 of 32, so losing a region of 35% stopped everyone. No threshold cures both: raising it helps the first and worsens the second.

## Which vote

| Option | Why not |
|---|---|
| Tune the sample again | Any two samples can be disjoint. Its safety would still rest on timing |
| Everyone votes, with one quorum | 10,000 signers in each proof are 1,250 bytes of bitmap, and every weak line would be in the quorum's way |
| A leader's protocol, as published | A dead leader delays a round, and a leader would have to be sent every parcel |
| One step, with a larger quorum | It needs 88% of the seats. By the regions' delays, waiting for those costs about half of what the second step does, and it needs a second proof |
| **Tendermint's locks, on a committee drawn by lot** | Kept |

EpTO already supplies what a proposer would: once a round is old enough, nearly everyone has the same set. So attempt 0 has no proposer.
In the reference workload 99% of the seats agree in it (simulated), where 59% are needed.

**Nil votes, or timeouts.** Tendermint ends a failed attempt by prevoting and precommitting nil, on "any quorum of votes, for whatever". Votes for different
sets cannot be added into one signature, and under attack every seat may have its own set. So a seat signs a separate *timeout*, as in HotStuff-2. That is one
step where nil takes two, and it is one sum however divided the seats are.

## Which draw

The first plan was 1,024 seats and a beacon of signatures revealed in turn. We dropped the beacon.

| | Seats | f | Quorum | A 35% outage stops the stalest council |
|---|---|---|---|---|
| A beacon | 1,024 | 180 | 58.9% | 3 × 10⁻⁴ |
| The chain's hash, with 2⁸⁰ tries a year allowed for | 1,024 | 218 | 60.7% | 0.02 |
| **The same** | **2,048** | **352** | **58.6%** | **4 × 10⁻⁸** |

A beacon's bias is not only a last revealer's bit. Its reveals travel as events, so liars who can keep one out of a round choose among subsets, and every
forced handover starts it again. We could not count those with confidence. Grinding a hash can be counted, and twice the seats pay for it.

**What that costs, and we saw only later.** The chain also feeds two lots that were not sized for grinding: the suggesters, and a member's place among its
neighbours. The first costs speed. The second lets a gang that rejoins surround a member in a world without certificates, and 17 of them can then mute it
([92](92-attacking-catch-up-and-evictions.md)). Evictions we cured by letting the accused answer. A flooder could answer too, so that does not work for mutes. **This is open.**
We would next try a mute that needs signed parcels as evidence, or one that leaves the member its fair share.

**Worn councils.** Refilling the seats of those who leave lets liars pile up. Seating the first of the ranked who are still members does the same, more slowly. So a
seat is removed and never refilled, f stays, and the quorum falls with the seats. A council is drawn again after 640 rounds, or at a tenth worn.

## Disks that forget

| Option | Why not |
|---|---|
| Wait a while after a restart (the first design) | No wait tells an old disk from a sound one |
| Ask n − q + f + 1 seats, with a nonce, how far they have voted | It is a second protocol, with 1,200 handshakes for each restart |
| **Publish a nonce as an event, and see in which round it is sealed** | Kept. The proof of that round is the answer of a quorum, at no extra cost |

That cannot work when everyone has restarted, since then nothing is sealed. So each vote signs how well its seat remembers, and a certificate with doubtful
votes needs more of them. Nobody has to decide whether "a quorum stayed up": the certificate shows it. This part is our own, and [93](93-searching-the-vote.md) searches it.

## Catching up

A proof for every round made guides, advisers and panels needless: fetch from anyone, and check. What is left on trust is the first checkpoint.

## Wrong guesses

- **That the core would shrink.** It grew, from 12,400 lines to about 16,000 ([90](90-layout.md)). The vote's rules are 180 lines. Getting 2,048 signatures together twice in 100 ms is not ([73](73-collectors.md)).
- **That a smaller quorum would make up for the collectors' hops.** It did not: the p99 rose from 780 ms to 927 at first.
- **That small worlds would be unaffected.** A vote rode in a heartbeat, and now takes 125 bytes and a signature check. `lan` went from a p99 of 21 ms to about 100 (simulated).
