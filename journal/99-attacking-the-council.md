# Attacking the council

The council was a few hours old, and had been searched and fuzzed. We read it as an adversary would, without
trusting its comments, and looked for a way to two histories.

**We found none within the bound.** We found nine holes around it. None is in `vote.rs`, and the worst three are in the owner's
recovery, which the searches leave out. Each but the last has a test that failed before its fix, in
[`attacks.rs`](../crates/core/tests/stories/attacks.rs) or, for the fourth, in `chain/sum.rs`. The stories are simulated.

## What broke

| | The attack | What happened | The fix |
|---|---|---|---|
| 1 | The owner recovers from a backup. A liar has kept the host's later votes, and gives one a new seat number, which nothing signs | The recovered host is a whole council, so its own old vote was a certificate from another history. It stopped as `diverged` | The anchor holds the date of the last recovery, and a certificate with another date is merely false |
| 2 | The same liar has kept the host's later parcels, and sends each as its round comes again | Events that the owner had given up were delivered. One that the game had retried would come twice | Parcels are signed for the world *and* its last recovery |
| 3 | No liar. The power fails just after a recovery is countersigned, and the owner sends the command again | Survivors had been told before the sync. The second countersignature has another nonce, so there were two chains, and a survivor stopped as `diverged` | A recovery is told only once it is on disk |
| 4 | A valid proof is padded, by adding signatures to it many times over. It stays valid, so honest peers pass it on | Checking it took 66.6 ms, where a proof of 1,201 seats takes 2.8. Ten a second are two thirds of every peer's core | A seat is listed once for each memory, and multiples cost one running sum: 2.1 ms |
| 5 | A member publishes applications whose proofs of possession are false | Every peer checks each, at 1.05 ms. The rate limit allows about 1,900 a second, which is two cores (calculated) | An honest sponsor checks first, so one false key voids the sponsor's parcels for about 200 rounds |
| 6 | After 7 of 20 members are evicted, two liars leave and join again, three times | Each join counted as a newcomer. The warning fell from 15% to 10%, with the same liars in the same roster | While there is a loss to make up, a leave adds to it |
| 7 | No liar. Half of the members only follow; or a recovery dismisses 12 of 20 | The warning said 10% where it should have said 16%, and 24% | It counts only members with vote keys, and counts recoveries |
| 8 | A visitor joins and quits at once, and erases its vote key. A liar publishes its application again | It was seated with a key that nobody has | An application lasts 64 rounds, not 128, and a visit takes longer |
| 9 | Liars vary the true state and a false one until their checkpoints have one name | A name had 128 bits, so that takes 2⁶⁴ tries, from liars whom we grant 2⁸⁰. Not reproduced, for that reason | The name holds the whole hash |

The times are medians on a busy Xeon, from `cargo test --release -p murmuration-core --lib -- --ignored --nocapture how_long`.

The first two have one cause. "An honest seat never signs two histories" is false once the owner can give one up.
The anchor kept old votes from *counting*, and that very check made them *evidence*. We could have dropped that evidence in every world that has been
recovered, which is one line. But then such a world would never again stop on a certificate from another history. The date costs a byte a vote, and about six more after a recovery.

**We missed a tenth, which an audit of real processes found.** After a recovery on the small side of a cut, each side dropped the other
from its roster, so nobody dialled across when the cut healed, and both worlds ran for good. We had read that an overruled peer stops, and never asked who tells it.
The ledger now keeps 32 of the dismissed. Members call them at a rate that falls with the recovery's age, and a peer that is overruled tells its links before it stops.

We also corrected a claim. [math.md](../docs/math.md#the-draw) priced a try at the draw at a hash for each of 1,000 liars. But a seed that
seats few of the first liars can be dropped: each liar gives 0.052 nats of evidence, so giving up at −1 takes about 22 hashes and keeps 63% of the
good seeds. 2⁸⁰ tries cost 2⁸⁵ hashes, not 2⁹⁰. The bound counts tries, and stands.

## What held, and why

These were settled by reading, unless a search covers them too.

| We tried | Why it fails |
|---|---|
| A rogue key, the key at infinity, or a signature outside the subgroup | Every peer checks possession when a join is sealed, with the key's subgroup. Each sum's subgroup is checked with it |
| Copying an honest member's key and its proof of possession, which names no owner | That works, and the honest vote then counts for the liar's seat too. But the liar could have cast it anyway. To cancel or frame the honest seat takes the *negated* key, and so its secret |
| Two liars' keys or signatures that cancel | They can speak only for each other. A sum never vouches for its parts |
| A vote in another world, round, attempt, step or memory, or a proof of possession as a vote | All are signed, under separate suites |
| A quiet batch that spans two councils, or borrows a better memory | Batches are aligned, 16 divides 32, and a batch signs the memory of its first round, which is the worst |
| One proof, two orders. A digest covers the parcels' bytes, and not their authors | An author follows from slot and round, and a slot changes hands only when no open round knows it. Keys in a round are unique, so the sort has one result |
| One proof, two rosters, after a restart | All that is not stored is rebuilt in the same order. The two uses of floating point need only operations that IEEE 754 defines exactly. A checkpoint's hash goes into the chain |
| A sealed change that makes every peer panic | Rounds saturate, slots are looked up, and the last member with a vote key is never dismissed |
| A newcomer that inherits a seat with its slot | A council is pruned at the end of each term, and a slot is free only a term later |
| Choosing keys for a known seed | Every change to the roster is in the chain that seeds the draw. An old seed is reused only where everyone sits |
| Wearing a council down until its liars are too many | It keeps its f, and its quorum is worked out from that |
| A vote that leaves before its sync, or from a log that a killed process left unsynced | Only the synced `Voter` is sent, and the log is synced when it is opened |
| A checkpoint between a note and its sync | It carries every open round's note, and a later note overrides it |
| A forged nonce. A join's signature is not checked for the fence | The nonce is secret until the run begins, so any round that holds it is late enough |

## What is left

- **Suggesters can be ground.** Their lot comes from the anchor. With 10ᵏ tries a tenth of liars rank first in k attempts running, in one round of
  each term. That costs time, never safety. We did not measure how much. A lot that liars cannot steer needs a beacon, or an order that they cannot move by joining and leaving.
- **An anchor has 128 bits of the chain.** With 2⁶⁴ tries, a false checkpoint could lead to a true anchor. The peers that believed it would then be lying seats, where
  now they are only forgetful. That needs a false root of trust first, and the cure is 16 more bytes in every vote.
- **A peer that was misled signs true parcels.** Its false world has the same ID, so its events and accusations there can be replayed in the true one, if slot and sequence fit.
- **A countersigned recovery never expires.** If the owner recovers a minority and then thinks better of it, whoever has that parcel can stop the
  majority, until the owner recovers that too.
- **A virtual machine that is resumed with its memory** votes as sure, and has forgotten. It counts as a liar, not as a rollback.
- **Honest members who leave politely, or whose certificates expire, raise the liars' share** with no warning.
