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
