# Activations, rescues and desyncs

**The problems.** An activation named a version, which every program had to have. A failed migration, or one move that no game could run, stopped the world for good. And two modified games replaced an honest server's state with default settings, turning 520 coins into 500,020, since a game that differed from the sealed hash loaded the sealed state.

## Which activation counts

| Option | Why not |
|---|---|
| A higher version | Two modules may have one version, and a stuck game cannot read the manifest of a module that it lacks |
| It names the last activation | Two that reach two topics in different orders leave no activation that fits both |
| It names the position at which it was signed | After a recovery, one from the history that was given up is valid again |
| **A serial number that is at least the date in milliseconds** | Chosen. It is used up whatever comes of the activation, so a game can judge it with no state. A replay after a recovery needs the owner's clock to have gone back too |

A failed migration is a refusal, since a module fails alike everywhere. The event begins as an activation of a version that no native game has, so those stop there with an error.

## Getting past what no game can

A game that lacks a module, or whose machine fails, cannot reach a later activation. So it reads ahead for one that names an earlier position.

| Option | Why not |
|---|---|
| Skip the events in between | Bids, joins and moves with no outbox would be lost |
| Ship the owner's state with it | It can have 256 MiB, and every stuck game has it already |
| **Take effect at that position, and play the later events again** | Chosen. A stuck game gave no outcomes for those |

A game that did go on, as one that alone had the module, goes back too, and its outcomes change. So the owner must ask for a rescue by name. No snapshot is taken or compared between the two positions.
A game that native rules stored is stuck for want of a module, and comes across by the same means.

## Desyncs

A session computes a disputed state again from the last sealed snapshot that it agreed with, which the peer now keeps. That cures a damaged snapshot or a passing fault. If it still differs, the session cannot tell who is wrong, so it keeps both states and gives no more outcomes. Modified peers beyond the bound on liars can thus stop a game, as they can stop the vote, but cannot change it. The owner goes on by a rescue from the agreed snapshot.

A newcomer still takes the sealed state on trust, so one that joins after such a seal has the modified state until the rescue.

**Tests.** `crates/game/src/tests/patches.rs`, and `crates/game/tests/sessions/desyncs.rs` on real members.
