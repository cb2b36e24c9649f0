# Attacking catch-up and evictions

We read the new catch-up, the roster and the council's traffic as an adversary would, against three claims:

1. History is believed on proof. No lying contact leads a peer astray, or gives its game a false `lost` gap, snapshot or outcome.
2. A gang well under a tenth cannot get an honest member evicted or muted.
3. A tenth of liars cannot stop the world, or make a peer panic or spend without bound.

**The proofs held. Nearly every hole was in the unproved words around them,** and most needed only one liar. The second claim is still false
in a world without certificates. [Entry 99](99-attacking-the-council.md) has the attack on the vote itself.

## What broke

The stories are simulated, and are in [`liars.rs`](../crates/core/tests/stories/liars.rs) and [`gangs.rs`](../crates/core/tests/stories/gangs.rs):
`cargo test --release -p murmuration-core --test stories -- liars:: gangs::`. Holes 5 and 7 have unit tests. Each test was seen to fail
before its fix, but for that of 5, which was written with it.

| | The attack | What happened | The fix |
|---|---|---|---|
| 1 | One contact of four names a false checkpoint from a round that is yet to come | Honest peers said nothing about rounds that they did not know, so the vote was 1 to 0, and the newcomer took the false checkpoint | They always answer. A contact that does not know counts against; a member abstains |
| 2 | The first server to be asked sends a false outline | Honest pieces did not fit it, so honest servers were blamed, and the checkpoint was taken to be too old. The newcomer lost 74 events that all retained | A checkpoint's hash is that of its outline, so each part is checked by itself. The count of misfits is gone |
| 3 | A returning member hears only the liar for a few seconds. That denies having the next round, and names a true checkpoint | Honest members vouched for it, and the member lost 74 events that all retained | A voucher must also say that it lacks the next round |
| 4 | The nearest contact names the newest true checkpoint | The same loss, for a newcomer. With no snapshot its game would never load | Vouchers say where they would start, and the peer goes back to their median. They also stay among its servers |
| 5 | A server sends rounds of empty parcels | Each byte took 32 in memory and counted as none: 1 GB for one piece (calculated) | They do not decode |
| 6 | Most of a member's neighbours accuse it, and tell it that it is behind | A peer that is behind sent no hello, so it was evicted | A suspect answers regardless |
| 7 | One liar equivocates, which for a window lets a suggestion leave out a third of the publishers. Another leaves out the suspect's hello | By our reading: a suspect often has only two hellos, the lot is known ahead, and the gang chooses when to accuse | That excuse does not cover a hello |
| 8 | An applicant sends application after application | Its sponsor checked each for a millisecond, and published each to the world | One in half the time that an honest newcomer waits |
| 9 | 50,000 pings, of five bytes each | 3.6 MB of answers. Probes, recoveries and answers to a bootstrap had no limit either | 100 a second from one peer, or 4,000 packets of probes |
| 10 | 5,000 forged parcels from one link | 4,992 were checked. At 50 µs each, 12 Mbit/s of them take a core | After ten, ten a second. Meanwhile that link's parcels are dropped |
| 11 | One neighbour sends 100 heartbeats a round, all showing a queue | It outvoted the others, and the peer cut its uplink to a third | Only two a round count |
| 12 | One seat votes in every step of all 32 open rounds, and repeats itself | A collector sent 9,135 sums in place of 715 | Nothing is passed on for a round that has not begun (2,816), nor for a later attempt (1,760) |

## Choices

**For 1,** a plain "no" from all who do not know would have been simpler. But three friends who return together past retention would then
outvote the two who stayed, for good. Enough witnesses are safe by themselves, so only contacts need the rule. Its price is that a newcomer
with one live contact and one stale one may wait for the stale one to catch up.

**For 3,** the core does not know what its log retains. So the question is a fetch of one chunk of the next round, which needed no new message.

**For 4,** we first only went back to the advised checkpoint. The story still failed: the liar was the only server so far, denied having that one, and the peer fell
forward again. Taking the earliest checkpoint that anyone names would let a liar walk a peer through a thousand that are gone.

**For 7,** we thought of a hello for each of eight rounds. After a cut, thousands of suspects would send them at once.

**Two wrong guesses.** The story for 6 passed at first, since a quiet world's head jumps by 16 and the lie was only 20. The one for 8 first counted bytes, and
measured the uplink's probes.

## What held

- **Replays.** A round counts only with a proof from the council that the peer's own ledger names. The cached proof of a quiet batch cannot cross a term.
- **`diverged`** needs a quorum's signature or the owner's. No checkpoint at or before the head is taken.
- **Snapshots** need witnesses that the peer drew itself, and each piece is checked against their hash.
- **Outcomes of calls** come from sealed rounds. A refused call is in no parcel that can still count, and a skip answers `unknown`.
- **Framing a publisher** for equivocation needs a second valid signature, and Ed25519 under ZIP-215 gives a third party none.
- **A forged application** with a peer's nonce moves its fence no earlier than is true, since the nonce is fresh.
- **Sealed accusations** cost about as much a byte as signatures do, by our estimate. We found no panic.

## What is left

All but the last are from reading, and were not run.

- **Without certificates a gang chooses its neighbours,** by rejoining or by grinding the round that lets it in. We found no small cure. A lot from the key
  can be ground. A lot from the slot falls to a gang that waits for the right slot to be free. Salts from the chain can be ground, and salts that
  cannot are foreseeable, so a rule of seniority only delays the attack. Counting only older members would make founders immune. It needs a beacon, or a
  mute that holds a member to its share of the world and not to nothing.
- **A hello can still be left out** once its round is 3 s old, so by liars who rank first in several attempts running. They can grind for that.
- **A server that drips true rounds** keeps a peer that is past everyone else's retention from ever skipping. So do liars who are most of its links and stay silent.
- **Four liars can fill a server's 16 objects,** and 128 its places for guests. That keeps newcomers from it. If they crowd all honest servers while they deny a
  checkpoint, a peer starts from a later one.
- **A peer that has replayed but never joined** still trusts its contacts, and not its roster.
- **Suggestions count against no publisher's limit,** and each may have 35 KB.
- **Cheaters slow a small world past the target.** `murmuration-lab sim scenarios/cheaters.toml --peers 60 --seconds 12 --rate 50 --seed K`, for K from 1 to 6, had a p99 of
  2.0 to 4.4 s before fixes 1 to 5, with two runs over 3 s, and 2.0 to 4.1 s after them, with three. Those fixes change every lot.
