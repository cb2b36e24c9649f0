# 213. A newcomer's only contact could give it a made-up world

**How it showed.** A player founded again with a copy of the world's file, and a newcomer whose file named the true founder delivered that player's events (real peers).
[Naming the founding](200-founding-twice.md) ended that. A liar with a modified program could still write the true name into a made-up checkpoint (simulated).

**Cause.** The name was a random number, which proved nothing, and a newcomer with no other root believed its one contact's checkpoint.

**Fix.** The name is now the start of the first checkpoint's hash, so anybody may serve that checkpoint, and proofs lead on from it. That alone would not do, since a liar says that it no longer
retains the start, as an honest contact often does. So a lone contact is no longer a root for a peer whose file names the founding. A later checkpoint needs the word of the founder too, whom the
file names, and to whom any member carries the question. The founder was the whole first council, so every replay from the founding relies on it already. If it does not answer within 5 s, the newcomer
replays from the founding. If nobody retains that either, it waits with the cause `lone_contact`. A peer that has lost its log first tries the checkpoint in its own `way-back`.

| Option, weighed on paper | Why not |
|---|---|
| Keep the proof of every change of council | At 10,000 peers a council of 2,048 keys of 48 bytes is drawn every 64 s, which is 130 MB a day for ever. And no council signs its successor, which follows from sealed rounds and the whole ledger, so votes would have to change too |
| Only ever replay from the founding | `--join CONTACT` would stop working in every world that outlives its retention |
| The founder's vote key in place of its ordinary key | The founder erases that when it first leaves |

**What is still trusted.** Most of several contacts, as before. A lone contact that has the founder's key. Any lone contact, if the file is from before the founding: whoever holds such a file can found
a world with it, and nothing in it tells those worlds apart. The last two are open, and `known_issue_a_founder_that_is_a_newcomers_only_contact…` and
`known_issue_any_lone_contact_can_mislead…` show them.

**No design cures those.** A newcomer checks what it hears against its file. The founder has every secret behind the founding's name and the founder's key, so it can run a second world with members of its own making, by the honest program.
A newcomer that hears only that world gets just what it would get in a true world whose founder is its only contact, which is how every world gets its second member. It cannot join the one and refuse the other.
With a file from before the founding, any holder is such a founder, and its world is as true to the file as the first. The same goes for contacts of which most lie, while the rest are silent. Only another root helps: a ticket, lasting contacts, or the later file.

**Tests.** [`stories/founding.rs`](../crates/core/tests/stories/founding.rs), of which `a_lone_contact_cannot_pass_off_a_made_up_history_under_the_true_foundings_name` fails if the name is checked and the contact is
still believed. `a_newcomers_only_contact_cannot_give_it_a_history_under_another_name` is the old case, whose history now has another name. On real peers, `past_retention_a_lone_contact_needs_the_founders_word_and_the_founder_its_own_note`.

**Cost.** A newcomer with one contact, in a world with no lasting contacts, needs a second contact or a ticket while the founder is away and the first rounds are dropped. So does a peer that has lost
its log, the founder too, and has no `way-back` that is still retained. `known_issue_a_newcomer_with_one_contact_joins_past_retention_while_the_founder_is_away` shows that. While the first rounds are retained, such a newcomer
replays them all, where it would have skipped to a snapshot. A short history costs nothing.

[4006](4006-two-defaults-that-trusted-strangers.md) takes up what this leaves open.
