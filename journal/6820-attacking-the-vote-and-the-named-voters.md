# 6820. Attacking the last changes to the vote, and the change of voters

**The problem.** Several changes touched what safety rests on just before the vote's rules were frozen. A model that wrote none of them read them, and ran small stories on a virtual clock. It ran no real peers, and did not repeat the exhaustive searches.

## A former host went on alone

[A change of the voters](6400-changing-the-named-voters.md) relied on the old host signing that its council had ended. A host that restarts just as the next council is fixed spends its last term before its fence, and signs nothing.
If it was then retired, and later restored from an old disk that it could not notice, it took itself for the only named voter. It ignored the members that were ahead, and where they had dropped the history that it lacked, it sealed rounds of its own. Two worlds went on.
One of 12 restarts, spaced 0.3 s apart around the handover, did that.

| Option | Why not, or why |
|---|---|
| Every lone host heeds claims to be ahead | Any guest could then keep it holding after each restart |
| The handover waits for the host's signature | It signs for a council that is already fixed, and a host that lies never signs |
| **Members show a seat of an ended council the owner's naming, if they have no word of its own** | Chosen. A later naming makes the host heed claims as any lone seat does. No guest can forge one |

A guest that holds a naming which was signed and never sealed can use it to keep the restarted host holding, as it could in a world with no named voters. The next sealed naming ends that.

The same restart leaves the trustees' handover unsigned, so old tickets need a fresh one. That is the known break in the chain of trustees, and we left it.

## What held

- **Handovers.** Seven events each struck at nine moments of a handover: the old host or the new one dies, with a recovery where the world halts; either leaves; either is banned; and a second naming follows. The world went on in all but four, in which its only voter had left.
  In 48 more runs the host was restarted or not at each second, retired, and restored from an old disk. It caught up or halted in each. No voter lied in these.
- **A release that names a set is signed as sure.** Only a run that is sure backs a set, and a key has one such run in a round. A log of another key is refused, a skip drops its votes, and the terms of a checkpoint are blank.
  A recovery declares empty every round that can have had a vote. A resumed machine or a folder that runs twice can sign two sure prevotes anyway, and so was already counted as a liar.
- **A holder's release is signed as holding.** Signatures cover the step, so it cannot pass for a prevote in a fast proof.
- **The lower fast quorum** plays no part in safety, since a release subtracts whatever seats a fast proof does without.
- **The search** lets a seat back only while it is sure, as the code does, and calls the shipped `claim`. It now also lets any intact seat restart from a full copy, so it is stricter than before.
- **The shorter fast proof.** A seat may be listed under two memories, but counts once. The bit that it takes was zero in every proof that an earlier release accepted.
- **The test of a round's stages** keeps its five hops for two votes. Three are right for one.
- **Two shifts of hubs.** No earlier release stored more hubs than today's limit, so such a ledger has one shift and the same bytes. A round's shift follows from its number alone, and each shift is an equal slice of one lot.
- **Terse log records** are read whatever the header says, so a crash around its rewriting loses nothing. Notes have named their rounds since before format 7.

## When every feeder resigns

A peer resigns only on its own waits, so no liar's word can make it. But all feeders may be starved at once. These are one simulated run each, of 200 peers and 500 events a second for 16 s, with the p99 of the peers that were not starved.

| Starved, and their share of a core | Feeders resign | They never do |
|---|---|---|
| All 32 feeders, a tenth | 1,556 ms | 1,182 ms |
| All 32 feeders, a fortieth | 4,062 ms | 5,982 ms |
| All 60 feeders and hubs, a twenty-fifth | 7,287 ms, and 53 calls hung | 6,300 ms, and 91 hung |

Those peers missed no event in any run. So resigning costs about a third where all feeders are only somewhat short of time, and stops no world.
