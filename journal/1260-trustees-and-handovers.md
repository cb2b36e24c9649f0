# 1260. One peer and a ticket: trustees and their handovers

**The problem.** A peer that had to skip needed a majority of some list to be running: its contacts, the lasting contacts, or its last council. At 5% churn a minute every such list is dead within the hour.
In `old-contacts`, simulated, 8 and 11 of about 220 peers never got in, on two seeds.

## Options

The sizes are for a week at 10,000 peers, 2,048 seats, a draw a minute and 5% churn a minute. All but the last row are worked out on paper.

| Option | A week | Why not |
|---|---|---|
| Believe most of those who answer | Nothing | Of an old list, those who answer are above all the liars |
| Follow each council, with a commitment in the anchor | 10,000 × 2,048 keys of 96 bytes: 2 GB | Too large. And an anchor is fixed with its own council, so no council's votes name its successor |
| Skip as Tendermint's light client does, on more than f known signers | | Two draws share a fifth of their seats, 246 of a quorum, and f is 352 |
| The same against the whole roster | A step every 3.5 minutes, and every new voter's key: up to 480 MB | A quorum of 1,201 is hardly more than the 1,000 liars |
| A small sample signs with its ordinary keys | 19 MB | Those keys are never erased |
| Handovers only refresh the list of witnesses, who are then asked | As below | A majority of 128 is 65 handshakes for each newcomer, and a holding world cannot answer |
| **A sample of 128 signs checkpoints and its successors, with vote keys** | 2,350 handovers of 13,530 bytes and 3.4 ms, as measured: 32 MB and 8 s | Built |

128 is the least power of two at which no draw in 2⁸⁰ gives a tenth of liars a majority; a test checks that for every share. They are drawn from all candidates and not from the council, since liars could grind both lots.
Handing over at an eighth gone would cost 50 MB a week. At a fifth, a sudden loss of 35% for good leaves no majority about one time in ten, by a rough normal estimate. Old pins then lead nowhere, as all did before.

**Signatures go through the order.** Collecting them on the side would have needed its own agreement, retries and spreading. In the order they cost about 65 small parcels and one pairing for each checkpoint.
They are checked as one sum, and by halves only if that fails. They do not count toward the size of a short history, or eight idle friends would outgrow that in 16 days.

**Resignations.** Seven of eight friends may quit in one moment, and are gone before the term ends that would draw their successors. Making them wait would undo the quick leave. So a leaver signs that it has left, and is taken out of the count.
That is only for up to 64 trustees: in a sample of 128 with a fifth resigned, 52 liars would be a majority, and 2⁶³ draws find so many.

## What old keys can do

Most of any one set since the pin can sign a second way. The founder alone is such a set, and so is any last friend out. No proof can exclude that ([622](622-a-timeout-that-turned-into-belief.md)), so there are three guards.

- Every known peer that answers must agree, or else have 10 s to show a rival proof. One honest peer in reach thus stops any number of old keys. A majority of those who answer would have let two liars outvote it.
- Where the old rule waited for witnesses against one or two past seats, the new one still does, by counting the keys that a forgery takes.
- After 30 days it takes two peers.

**What is given up.** Where lasting contacts are listed and none answers for 3 s, three past seats, or two against a ticket, can now mislead a peer that used to wait. No rule lets an old ticket in without that, but [1263](1263-a-minute-for-lasting-contacts.md) narrows it.
**What is not won.** A ticket from a lone seat's time, or in a world with lasting contacts, still does not work through a peer that was the lone seat if nobody else answers. Those two demands contradict each other, and the safe default stayed.

## What went, and what stayed

The last council as witnesses, with its two messages and its seconders, the noted checkpoint as a root, the three panels of the vetting, and going on after the last words are gone.
The count of witnesses stayed, with the founder as second to a lone contact: `--join` with a file from before the founding has no pin, and a stored world has no handovers from its founding.

## Wrong guesses

- That a ticket's checkpoint would soon count as gone. Among 200 peers there is always another stranger to ask, and 11 peers still stayed out. It now counts as gone once every adviser lacks it.
- That a ledger's own warrant shows an archive to be whole. A peer that had skipped then never fetched the handovers before it.
- That a member may skip once most advisers lack its round. Two that lacked it outvoted a lasting contact that had it, and a story lost 64 events.

**Tests.** `descent/tests.rs` in the chain, `stories/old_tickets.rs`, `an_old_ticket_works_through_the_one_guest_that_is_left` on real peers, and `old-contacts`.
What is open: `known_issue_a_newcomer_joins_although_one_of_its_two_contacts_is_gone`, `known_issue_players_that_have_quit…` and `known_issue_a_ticket_works_although_nobody_has_the_handovers`.

## The rule of trust in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

A peer that keeps up checks a proof for every round, and trusts nobody. A peer that is new or has been away must catch up, in one of two ways. It *replays* the rounds that it missed, or it
*skips* to a checkpoint, which is a copy of the protocol's state. This page says whose word it takes in each case. Running peers says what to give one that waits,
and the guarantees what follows if those peers lie.

**A peer believes what most of those whom it was told to trust have vouched for.** Its *witnesses* vouch by answering. The *trustees* that its ticket or its own log names vouch by their signatures,
or by those of their successors, and any peer can show those. So a ticket works while one honest peer that it names can be reached and has those signatures, and no objection stands.
It takes two or three after 30 days, and in some very small worlds.

### Replaying

A peer checks each round's proof against the council that its own ledger names. A server can thus forge nothing. It can withhold rounds, or serve
a history that a recovery gave up to a peer that has yet to hear of that.

A long stretch with no events is not replayed. The peer takes the checkpoint at its end if that has the peer's own position, and if its own council signed two later rounds
whose votes name that checkpoint's hash ([`quiet.rs`](../crates/core/src/sync/quiet.rs)). That needs nobody's word. A log drops from its middle only
[the stretches that can be crossed so](../crates/core/src/store/holes.rs). A world that is larger than its council draws a new one for each epoch,
so there a peer replays every round that is retained, and skips the rest.

But signatures do not age. Whoever buys or steals a quorum of a past council's keys can seal a second history for a
peer that has yet to replay that council's rounds. Where a round was contested, f + 1 keys may do. The same goes for a founder who was once the only seat and restores a backup from then, or [turns liar](550-a-founder-that-turns-liar.md).
Peers that are past those rounds are not affected, nor is one whose witnesses confirm its replay. So a peer erases its vote key once it has left the roster. One that crashes or is evicted still has its key, and nobody can check that a key was erased.

### The rule

[One rule](../crates/core/src/sync/rule.rs) covers a checkpoint to skip to, and rounds that a small council has sealed. A checkpoint whose hash the player gave, or that the world file names as the first, is taken at once, though the former is checked afterwards. Otherwise:

| It believes | After | Which assumes that |
|---|---|---|
| Most of **all** its witnesses. Those are the lasting contacts, or else a newcomer's contacts | No wait | Fewer than half of them lie |
| Signatures that lead from its *pin*, if every peer that it knows and that answers agrees | 0.7 to 60 s from the first answer | The signers have stayed honest, **or** one honest peer that it knows answers in that time |
| The same, if a few object and each of them is overruled | The same, and at least 10 s | The signers have stayed honest, **or** an honest objector is not overruled |
| Signatures that its ticket's issuer, or most of its contacts, confirm | 3 s, or 20 s against most of its witnesses | The signers have stayed honest, **or** those peers are |

Its pin is the latest set of trustees that it knows: from its ticket, its log or `DIR/way-back`, or else the founder, whom the world file names. It never falls back on an earlier pin.
If two peers show proofs that contradict each other, signatures alone count for nothing, and it waits for the first row or the last.
A peer with no history does not wait for one that answered, named no checkpoint, and has since been silent for 4 s. These times then run from that one's last word.

**A lone seat can sign a second history by itself.** So the second and third rows count the peers that would have to lie: the fewest signers on the way, and the named peers that agree. One is enough by default. It takes one more
if the owner has listed lasting contacts, and one more if the peer has witnesses and no ticket, or only a ticket from a time with one seat.

After an owner's recovery, the lasting contacts may all be behind. If most of them agree, or say that they have nothing from after the recovery, the recovered peer's signatures are enough. Silent ones never count toward that.

**The period of trust is 30 days.** Trustees that crashed still have their vote keys, and the longer ago, the likelier that those are sold or stolen. If both the ticket and the peer's last live moment are older, by its own clock,
the second and third rows need two peers that agree. The founding has no date, so it does not expire.

### Newcomers that name each other

Peers with no ticket, in a world with no lasting contacts, may be given each other as contacts. Each says that it has not joined, and whom it waits for. If all of that leads only to a peer's own contacts,
the peer does not wait for those newcomers, and needs the word of **every** other contact. If that leaves just one, it must be the founder, unless the world file is from before the founding.
Such a group is thus no safer than one newcomer with those other contacts: servers that name only each other and the founder trust the founder entirely. A peer with over 11 contacts is always waited for.

### Objections

Trustees can go without signing a handover, so an honest peer that objects may have no rival proof to show. Whether signatures overrule it depends on how many peers would have to lie for them to be false:

| It would take | They overrule |
|---|---|
| Six or more | Anyone who shows no rival proof |
| Two to five | One whose own handovers contradict its objection, or one that is neither named in the roots nor a trustee of the pin |
| One | Nobody |

A peer that has contradicted nothing, and has for 10 s been silent or stood still behind the rounds in question, is always overruled. While an objection stands, the peer waits for most of its witnesses or for its ticket's issuer. So in a small world whose issuer is gone, one lying contact can keep a newcomer waiting until it has a fresh ticket.

### What old keys can still do

Most of any set of trustees since a peer's pin can sign a second history. To mislead the peer they also need a peer that it knows to serve that history, and every honest peer that it knows to stay silent for this long:

| The owner has listed | Up to five keys could forge the proof | It would take six or more |
|---|---|---|
| No lasting contacts, or only the host | 3 s | 0.7 s |
| Lasting contacts | 60 s, which outlasts a reboot | 3 s |

A peer that is a lasting contact itself waits only 3 s if it and those that agree are most of the list. In a world that has had over 128 voters since the pin, it takes 65 keys. No rule can remove this risk and still let an old ticket in, because a peer cannot tell contacts that are gone from contacts that are out of reach.
The same times are what an honest player waits if those contacts are really gone. A fresh ticket needs 3 s.

### Audits

A peer that has taken a checkpoint or a replay without the word of most of its witnesses [goes on asking](../crates/core/src/sync/audit.rs), at least every 30 s, until its history is confirmed. That includes the checkpoint of its ticket.
Its game may have had false events by the time that it stops.

| The world has | It asks | It stops as `diverged` if |
|---|---|---|
| Lasting contacts that the owner has listed | Those. From ledger version 2 on, a restart does not end that | Most of them sign for another history |
| None or only the host, and up to 64 seats | The peers that its roots name, if it got in by signatures alone. A restart ends that | The ticket's issuer does, or most of them do and the issuer is silent. If one peer could have made the history up, any of them is enough, until a second has confirmed it |

A ticket says whether its lasting contacts are the owner's list, and a guest keeps that in its world file. With a ticket or a file that does not say so, a list of one is taken for the host until the owner seals a list.

### Handovers

A council changes every few seconds, so it is not councils that a peer follows. The trustees are 128 voters, drawn by lot, or all seats of a smaller world ([`trusteeship.rs`](../crates/chain/src/trusteeship.rs)).
No lot that liars can grind gives them a majority of so many. A world that bears more than a tenth of liars has 256 or 512.

Most trustees sign each new list of checkpoints. Once a fifth have gone, they sign for their successors, which is a *handover*. They publish the signatures in the order, so every peer has the same sum.
One of up to 64 that leaves signs a resignation, after which the rest need a majority only among themselves. It counts as gone from then on, even if it returns. An owner's recovery counts as a handover to the recovered peer.
A leaver whose signature is needed stays for its last term, and signs in that.
If most trustees vanish at once or refuse to sign, new ones sit after two minutes with no proof. Older pins then lead no further, and their holders need witnesses or a fresh ticket.

Each peer keeps the last 40 MiB of handovers in `DIR/handovers`, whatever its retention. It fetches those of any absence, and in a world of up to 64 seats those since the founding.
A handover of 128 trustees takes 13.5 kB, and 3.4 ms to check (`print_what_a_handover_of_a_large_world_takes`, in the chain's tests). At 5% churn a minute there is one in 4.3 minutes, so a week's come to 32 MB and 8 s.

### Skipping to a checkpoint

A peer with no history, or whose next round nobody retains, must skip. It reports what it skipped as a `lost` gap, or stops if
[the checkpoint contradicts its own history](862-a-skip-from-another-history.md). Of several checkpoints that it believes, it takes the one that loses the fewest events.
A peer that believes none waits and says so. It goes on asking for the rounds, and takes new roots while it runs.

Contacts count as witnesses here only if the player gave no checkpoint. If there is just one, the founder must agree with it, or else signatures must.
**A world file from before the founding names neither the founding nor the founder, so a newcomer with that and only one contact does not get in.** The daemon fails, and a peer in a game waits as `lone_contact`. Copy the file again from the first peer.
A witness on a history that the owner gave up counts as a liar. A silent one counts against, because in an old list those that still answer are above all the liars.
One that cannot be reached is also asked through other peers. It signs its answer to that very question, so a carrier can only withhold it.

A skip loses events, so a true checkpoint is not enough. Each peer whose word counts must also have said that it lacks the next round. An honest one never names a later checkpoint than the one that it advises.
A member that goes by signatures first waits 20 s for its lasting contacts, or while fewer than four peers have answered. It gives any named peer that may have the round 60 s to serve it.

[A search](../crates/core/src/sync/trust/tests.rs) runs the count of witnesses with every mix of honest, lying, silent and lagging ones, up to three in CI and four in a longer run, under every order, loss and
repetition of their messages. It checks that the checkpoint is true, that an honest witness lacked the next round and advised no earlier one, and progress from every state. The other rows of the rule are tested, but not searched exhaustively.

### Leaping

A peer that starts at a snapshot by choice needs more than one that must skip ([`leap.rs`](../crates/core/src/sync/catchup/leap.rs)). It first checks 65 rounds on top of its own log or its ticket's checkpoint.
The trustees' signatures must then prove the checkpoint from its pin, the rule must believe it, and it must list the peer's own last one. So no witness's word is enough, and a liar can only make the peer replay.
The rounds that it fetches afterwards need no trust, since that checkpoint names the earlier ones by their hashes.

### When a peer gives up on fetching

It is not promised that *nobody* retains the rounds, and it cannot be: a peer that has them and is silent looks like one that is gone for good, and to wait for it would let any one key keep everyone from skipping.
The gap is always reported, and the order is not touched. Before it asks its witnesses, a peer tries twice to fetch them from everyone within reach. Strangers could keep a try from ending, so 20 s after a voter or a contact has
said that it lacks the round, the peer asks all its sources at once. The tries count as failed 60 s later, or 8 minutes if most of its voters and contacts have not said so. A checkpoint from the player needs no witness,
so it allows the peer to skip as far as that checkpoint once those tries have failed. It first waits up to 10 s for witnesses to advise an earlier one, and any skip that loses events waits
up to 60 s while a server names a checkpoint that would lose none.

### Confirming a replay

A past council may have turned liar, so a newcomer holds back the rounds of a council of up to 64 seats until the rule believes them ([`vetting.rs`](../crates/core/src/sync/vetting.rs)). Until then no proof stops it.
Peers agree by naming the same hash of the history there or later, or by saying that this council still sits. After a skip that they have not vouched for, the second counts only from one that has done the first. The signatures are the rounds' own proofs once it is past its pin, and the handovers before that.
Peers answer from memory, or from their logs if it can fetch or hold no more. What they neither remember nor retain becomes part of a `lost` gap.
A restarted member with no seat does the same, if it has lasting contacts.

These peers go on with proofs alone if their witnesses are silent for 3 s, or confirm nothing for 20 s, since the world could otherwise stop for good:

- a voter, by its own ledger, or one that has lost its log;
- a lasting contact whose witnesses answer and confirm nothing;
- a member whose only lasting contact is the founder, or that joined by ticket and has only one.

Where the owner has listed lasting contacts, a restarted seat asks them too, and so does any member whose head has stood still or whose machine has slept for 30 s, but neither waits longer than that time.
Other members ask nobody, which [has limits](861-members-that-asked-no-witness.md).

### Claims to be ahead

A peer that hears another claim a later round asks for it. A claim from a history that was given up counts for nothing. A restarted lone seat asks the claimant for that round's proof, and holds for good if that has its own signature.
A claim with no such proof holds the only named voter for 10 s. It holds any other lone seat until a minute after it was last made, since friends who are truly ahead, in a later council, may have nothing more to show.
So there a peer that keeps lying keeps the seat holding, until its player says to trust the folder. If the claim comes with a proof that the seat cannot check, as those friends' does, and no watermark vouches for the log, the seat marks its log as a copy, and holds until it catches up with those friends or its folder is trusted.

### What a false word cannot do

A checkpoint is taken only if it is past the peer's own head,
so nobody's word makes a peer drop what it has delivered. It stops as `diverged` only on a certificate of its own council that conflicts with its history, on the owner's recovery,
or on its own signed word that the council in which it still sits has ended. An audit can stop it too, but only until its history has been confirmed.

A game's snapshot needs no witness. It is fetched by a hash that more than f seats of one council reported in the order, so an honest game computed it
(the argument). If the voters are declared to run no game, it is the hash of most other members. A peer returns a stored one only if its log lists it or its hash is sealed.

A peer that was misled does not become a lying seat in the true world. A checkpoint brings two terms with it, and its votes in those are blank. Its later votes sign a
hash that covers the checkpoint, so they count only if that was true. At worst it counts as one forgetful seat, or as rolled back if it then finds its way to the true history.
That rests on the 128 bits of the chain which a vote names. Liars who already are a peer's root of trust, and who spend 2⁶⁴ hashes while the true term is open, could give a false checkpoint a true anchor, and the peer would count as a lying seat for that term.
We take that as a limit of the design: no test can show it, and the cure is 16 more bytes in every vote and a new format of the log.
What it signed while misled [can also stop it](551-a-misled-peers-abdication.md) there, if it has a seat in a council of up to eight.
