# 4700. A world carries its rules

**The problem.** A world's rules are a module of about 1.2 MB. A guest has only a ticket, and after a patch thousands of peers want the same bytes at once, of which only the owner has a copy.
Their games wait until it has come. Any peer may lie, and no stored world may change its identity.

## Naming it

| Option | Verdict |
|---|---|
| A new field of `World` | Rejected. A world's identity is the hash of that struct, and tickets and links hold it in postcard, so each would need a second layout |
| The founder's first event names it | Rejected. A peer that starts from a checkpoint would need it in the ledger or a snapshot, and a crash could leave a world with no rules |
| The end of the world's `rules` text | Chosen. It is in the identity, the ticket, the link and the world's file already. In base64 it adds 49 bytes, which is 79 letters of a ticket. Hex would add 112 |

The last release would take that text for a mere name, and play by its native rules. Its members and its clients of the whole stream stop, since every new world has ledger version 3.
Its clients of topics keep no ledger, so a gateway of such a world names version 3 of its own protocol.

## Checking each piece

A snapshot is named by the hash of its pieces' hashes, so a false piece shows who sent it. A module's name should be what `b3sum` prints. BLAKE3 is a tree, so the tree's value for each 64 KiB can serve as the list.
Those values alone are not enough: a liar could give a higher level of the tree, which has the same root, and every honest piece would then look false. So part 0 also has the last piece, whose place in the file is hashed into it.
That makes anything of up to 64 KiB a single request. Checkpoints, snapshots and modules now share one type for their pieces, in members and clients alike. Nothing in the core knows that a blob is a module.

## Finding who has it

A peer asks three links every 100 ms for the first chunk, and fetches from those that answer. It serves each piece as soon as it has it, so the whole world finishes within a few seconds of the first peer.
The cost is then the owner's uplink: its neighbours all want the same piece from it at once.

These runs are simulated, in `skyreach` with its lines, loss and churn. A throwaway hook gave one peer 1.2 MB at second 5, and had all others ask. Each figure is one run, in seconds.

| Peers, events a second | Variant | First | Median | Last |
|---|---|---|---|---|
| 200, 2,000 | A server takes every order | 6.5 | 7.4 | 8.1 |
| | It sends to four peers at a time, and tells the rest that it lacks the piece. **Chosen** | 4.1 | 4.9 | 5.7 |
| | Rejected: a peer starts with 20 pieces under way, and not 4 | 4.7 | 5.6 | 6.6 |
| | Both, with three at a time | 3.9 | 4.6 | 5.5 |
| 200, 100 | One, two and four at a time | 4.1, 3.7, 3.1 | 4.8, 4.8, 4.1 | 5.8, 5.5, 4.8 |
| 1,000, 2,000 | A server takes every order | 11.5 | 13.3 | 14.4 |
| | Four at a time | 7.6 | 9.0 | 9.9 |

Twenty pieces at once could delay the stream on a narrow downlink, and gain little beside the other change. Among 1,000 peers the events' p99 was 707 ms with no patch and 710 ms with one, and no event was missed.
With another seed the owner had 5 Mbit/s, and nobody had the module when the load ended 20 s later, in six runs with and without the limit. In two that were traced it sent about 40 KB/s, nearly half of it repeats.
The likely cause is that a busy line gives history only an eighth. A longer run of that seed, which has another schedule, took 15 to 18 s.
So patch a large, busy world from a good line.

## Spreading comes before activating

At first the activation itself told peers to fetch. Among five real daemons, one confirmed a patch and was killed at once, and every game then waited for a module that no running peer had.
Now the owner signs an offer of the hash, which each peer that lacks the module passes to its links. The activation is sent once most of a sample of 32 voters say that the module is on their disks. Followers do not count, since any number may lie.
An event could have been the offer, but the confirmations would have been thousands of events, and a peer with no session would not have heard it. The games no longer wait while a module spreads, but for the slowest.

## What the liars found

A seeded story gives four of five holders a lie each. One seed took 20.6 s, where the rest took under 2. Two liars dripped parts that they said had 30,000 chunks, and that raised the median by which a piece counts as late.
The first guess, to ask one more peer after each second with no piece, changed nothing: a third liar denied every piece at once, so it always had the most room and was always the one asked.
Now the holders are also shuffled, and a part may claim only as many chunks as a part can have. The slowest of 48 seeds takes 2.6 s.

A client asks one gateway at a time, and drops its standby for another after 10 s with no part. With the module at one gateway of five, that took from 2 to 34 s, by what the other four did.
