# 100. Three roots of trust

**The problem.** A peer that must skip history has no proof of a checkpoint. A member used to believe more members of its last roster than could be liars.
An attack on that count found two live worlds from one liar in ten and a cut of 6 s: the liar asked to leave, which lowered the count, and still vouched.
With an even cut of 8 s, every honest peer of 10 to 40 delivered a made-up history. The vouching also helped little. Skyreach retains about an hour,
and after a day nobody of the old roster is at its address, so a day's absence and a day-old invitation both needed a person's help.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Count leavers too | It closes this attack. But it still trusts members long after they have left, when their keys are worth nothing to them, and it still fails after a day |
| A light client: keep each council's handover for days, and follow the proofs | It trusts nobody new. It is up to 270 MB a day at 10,000 peers (an estimate), and old councils' keys would have to stay honest for days |
| The owner signs checkpoints | The owner's key would have to be online |
| Most of the contacts that *answer* | In an old list those that still answer are above all the liars, and a cut chooses who answers. It needs a timeout, which a proof cannot use |
| List the founder by default | In a world of friends, nobody could join while the founder's machine is off |
| **The player's checkpoint; else most of all the owner's lasting contacts; else most of all a newcomer's contacts** | Chosen |

The list is outside the world's hash, so the owner can change it. The rule is a state machine with no clock, [`trust.rs`](../crates/core/src/sync/trust.rs),
so it can be searched. Members' vouching, `--trust members` and `--trust contacts` are gone.

**A true checkpoint can still do harm,** since a skip loses events. So the same majority must lack the peer's next round, and an honest witness names nothing later than it advises.
Witnesses that advise different checkpoints are each asked about the earlier ones, so an honest majority meets at the earliest.

## The search

`cargo test -p murmuration-core --lib sync::trust -- --include-ignored --nocapture` visits every state of the shipped rule, under any order, loss and repetition of messages.

| Witnesses | Mixes | States | Time, on a shared machine |
|---|---|---|---|
| 2 | 77 | 13,614 | |
| 3 | 352 | 350,636 | 6 s |
| 4 | 1,353 | 18,735,483 | 9 minutes |

It caught each of four planted bugs, with two witnesses at most: counting only those that answer, not asking what they lack, taking advice that was
given for an earlier head, and not asking about earlier advice. With the first of those, both stories of the attack in [`roots.rs`](../crates/core/tests/stories/roots.rs) fail too.

A story that lets a whole day pass, `a_days_absence_and_a_day_old_invitation_both_work`, takes 100 s and is run by hand. CI has the same two cases with a shorter wait,
as stories and on real peers in Skyreach's own test.

## What it costs

- **A world with no lasting contacts** no longer takes a member back from beyond retention by itself. The member waits, says so, and takes a checkpoint while it runs.
- **In such a world a newcomer needs more than half of its contacts.** [Entry 101](101-finding-the-world.md) has the figures.
- **While half of the lasting contacts are down,** nobody joins without a checkpoint.
- **A recovery that leaves out most lasting contacts needs one more step from the owner,** who gives them a checkpoint. Without it, 16 of 332 fuzzed worlds with recoveries stayed stuck
  (`murmuration-lab fuzz --from 4000000 --seeds 400 --max-peers 8`). Believing the peer that a recovery names would save the step, but would make that one peer a fourth root for good.

## What we got wrong

- **Advice came from the witness's own snapshots.** A lasting contact may run no game, so it advised the newest checkpoint, which was past every snapshot. A story caught that, and we
  first changed the story, which was wrong and was undone. Advice now comes from the [sealed hashes](103-sealed-snapshots.md), which every ledger has.
- **The lab gave newcomers a checkpoint** whenever their contacts might lie, which no player would have had. It now gives only the world's lasting contacts, and makes as many
  of them cheaters as the bound allows. It does choose them with foresight, among the peers that the schedule brings back with their disks, as an owner's hosts would be.
