# 550. A founder that turned liar misled or stopped newcomers

**Fixed for a newcomer that relies on lasting contacts, and for some other peers while their witnesses answer.** [622](622-a-timeout-that-turned-into-belief.md) and [623](623-witnesses-that-read-their-logs.md) have since replaced the table's last column and most of what was left.

**How it showed.** In simulation, in a world of ten seats with three honest lasting contacts, where only the founder lies:

- A newcomer whose contact was the founder went `live` in a history that the founder had made up. It did so too once the honest peers had dropped the first rounds.
  With the liar no nearer than the others, it delivered the false event and then stopped as `diverged`.
- A newcomer whose contact was honest stopped as `diverged` when the founder sent it a proof, with another anchor, for one of the first rounds. Since [520](520-a-restart-undid-a-stop.md) a restart did not help, although its log was true.

**Cause.** Honest witnesses vouched for the checkpoint from which the newcomer starts, which here is the founding's, and not for the rounds after it. In the first of those the founder alone is a quorum, and it keeps its vote key while it is a member.
The same goes for anyone who was ever the only seat, and for a few who were once a quorum.

**Fix.** [`vetting.rs`](../crates/core/src/sync/vetting.rs). While a council of a newcomer's ledger has up to 64 seats, the newcomer applies replayed rounds to a copy of its ledger, and holds them in memory.
It delivers them when a majority of all its witnesses names the same *mark*, the hash of the history at the end of a term, there or later. A witness answers from memory, with its checkpoints and the last 136 terms, so it need not retain those rounds.
If a majority names another mark, the newcomer drops what it holds, and fetches from one server at a time, mostly a witness. A step over a quiet stretch needs the same majority.

That ends once its head is in the council that a majority says is sitting. Until then it takes no certificate by gossip, and a proof from another history counts only against its server. It never again heeds a proof for a round that was confirmed.

| Peer | Its witnesses | If most are silent for 3 s, or confirm nothing for 20 s |
|---|---|---|
| A newcomer, or a peer that lost its log, with lasting contacts and no ticket | Those | It waits, with `lasting_contacts_silent` or `lasting_contacts_disagree` |
| Any other such peer | Its lasting contacts, or else its contacts | It goes on with proofs alone, since a ticket must work when they do not |
| A restarted member with no seat | Its lasting contacts, if any | The same |

| Rejected on paper | Why |
|---|---|
| Replay only from witnesses | The founder is often one |
| Have witnesses name each round's digest | They would read their logs for every newcomer, and could not vouch for rounds that only others retain |
| Hold a step over a quiet stretch like a round, and confirm the mark after it | A true checkpoint says nothing of false rounds that were held before the step |
| Make every peer wait for its witnesses | A world would stop for want of a seat whose lasting contacts are gone, or are waiting for that seat |

**Tests.** The two `a_founder_that_turns_liar…` in [`old_copies.rs`](../crates/core/tests/stories/old_copies.rs), and [`old_councils.rs`](../crates/core/tests/stories/old_councils.rs), all simulated. Those with a liar fail with the vetting off.

**A bug of the first version.** It asked witnesses whether they lacked the round after its head. Where their logs broke off before a mark, they had that round, so the newcomer neither delivered nor skipped (the fuzzer's seed 4000110).
It now asks about the round after those that it holds, and those are then part of its `lost` gap.
[600](600-a-skip-past-held-rounds.md), [601](601-witnesses-that-have-forgotten.md) and [602](602-a-roll-call-without-the-held-rounds.md) are three more.

**Cost.** Two more messages, and no change of a format. A peer of an earlier build does not answer them, so it counts as a silent witness. Rounds that are held are applied twice.
In a simulated world of four seats with round trips of 40 ms, as means of ten joins, a newcomer is `live` after 3.66 s where it took 3.56 s. With a ticket and silent lasting contacts it takes 6.64 s.
A newcomer with no ticket needs most lasting contacts until it has caught up, where it needed them only to start. A council of over 64 seats costs nothing.
On the overloaded lines of `regressions/crowded-server`, seeds 0 to 1499, 51 joins took over 30 s where 46 did, and 10 runs ended with a peer still behind where 6 did.

**What is left.** Whoever has a quorum of a past council's keys can still mislead or stop these:

- A peer of the table's last two rows, if its witnesses are silent for that long, or if the liar keeps it from rounds that they could confirm.
- A member that has a seat in its own ledger, has no lasting contacts, or was only paused or cut off.
- A peer whose witnesses lie, or are behind without knowing it, so that most take that council to be sitting. [A lone contact that is the founder](213-a-made-up-world.md) is one case.
- Any peer, in the rounds of a council of over 64 seats, or in a stretch of which most witnesses [have forgotten a checkpoint](601-witnesses-that-have-forgotten.md). A ledger names 1,024.
- Any peer within 48 rounds of that council's last, with a second proof, unless witnesses confirmed that round to it.
