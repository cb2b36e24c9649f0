# 1302. A check of the trustees, the channel and the owner's settings

A model that had written none of them read the code of [1220](1220-datagrams-beside-quic.md), [1222](1222-remembered-keys.md), [1260](1260-trustees-and-handovers.md) and [1280](1280-versions-of-the-ledger.md) to [1284](1284-a-week-among-friends.md), and tried what looked weak in virtual time.

## Found and fixed

| Fault | How it showed | Cure |
|---|---|---|
| **One key could sign for 20 trustees.** A suspended peer resigns as a leaver does, but returns with the same key. It then counted as sitting, so nothing was handed over, while its resignation still took it out of the majority | After 19 of 20 had slept in turn, the true attestation had one signer, and that one could have signed any other. Suspending and resigning were built side by side, and each was right alone | Whoever has resigned counts as gone. No step of the same story now has under nine signers |
| A migrated world with presence began with all its old players as trustees. They could never hand over, so its first tickets led nowhere | With three old players, the next trustees sat with no warrant | Its founder is its only trustee |

## Tried, and sound

- Twelve peers went to each of ten extreme settings and back under load. None panicked or stopped. At a capacity of 256 bytes a second, debts kept the owner's next change out for over 30 s, but the library refuses any rate under 32 KiB a second.
- **A wrong guess.** The core let the owner set one seat for twelve voters, which bears no liar, and a guard was added. The library had always refused that, by a stricter rule, so the guard was removed again.
- Banning all members but one, all of them, or the only voter left a world that went on. The last voter stays.
- Worlds of 2 to 11 peers each got 16 random faults: suspensions that are cut short, kills, power cuts, changes of the council, and updates from version 0 or 1. In 100 s of such seeds, every peer ended live with the same events.

## Read only

- **The channel.** Each connection exports its own keys, one for each direction, and a counter that cannot wrap is the nonce. The window moves only after the tag is checked. A packet from another path is dropped, so a copy cannot redirect a link.
  One function removes connections, and it frees their names.
- **Batches.** The weights hash every term, the scalar must be canonical, and the sum is tested after the cofactor, as in the single check. The remembered points are compared by their whole key.
- **The sum of a certificate's keys** would depend on the last one if a seat could be listed twice in a group. The decoder refuses that.
- **Hubs.** Knowing the seed eight draws ahead lets a liar pick a key that ranks first, which 1281 states. Hubs decide no outcome.

## Tests that their code's authors had changed

| Test | Verdict |
|---|---|
| `disks::beyond_the_bound_…` now hides proofs from two peers | **Slightly weaker.** As it was, those two stop as `diverged` first, and the third holds and is never told. Nobody goes on, and the promise is only to a peer that sees the second proof |
| `returning::a_hole_is_stepped_over_from_its_last_rounds` cuts the power later | As strict. As it was, it fails only its own precondition, that the log has a hole |
| `hostile::a_client_that_never_acknowledges_…` | As strict: it bounds the records that the old test bounded by closing the link |
| The stories of liars, roots and the founding | As strict or stricter. Those that expect a wait now withhold the handovers, and each has a twin that does not |
| `tickets.rs`, and the wait for suggestions | They follow intended changes, and are as exact |
| Skyreach's tests | **Slightly weaker.** Only half of the moves have receipts to compare, and a snapshot that is cut short is no longer tried there |
| The tutorial's test | As strict: it looks at the restored state, and not at a replayed line |
