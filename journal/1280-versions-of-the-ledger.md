# 1280. Versions of the ledger

**The problem.** At each checkpoint the hash of the ledger's bytes goes into the chain, and those bytes were whatever the struct derived. Any new field or rule thus forked every stored world, which had already blocked a better draw of hubs ([1002](1002-lateness-is-not-failure.md)).
Two earlier changes had been squeezed in as spare cases of a flag. And a new release could not meet an old one: five peers that updated in turn held until the last had.

## The bytes

| Option | Why or why not |
|---|---|
| A version byte in front | The released ledger begins with the world's ID, which can start with any byte |
| The version in the log's segment header | Checkpoints also travel between peers, and are named by the hash of their bytes alone |
| A frozen copy of every type for each version | About 25 types, with conversions, for each release |
| **A mark of 32 bytes where the ID was, and one list of fields by version** | Chosen. Version 0 keeps its bytes. A new field goes at the end, and a test pins each version's bytes |

A world of version 0 must remember who knows version 1, which its bytes have no room for. No released peer can have sealed that word, so the mark appears with the first one, and stored histories hash as before.

## When a world moves on

| Option | Why or why not |
|---|---|
| The owner says when | The key is offline, and a world among friends would never move |
| A quorum of the seats | It leaves no vote to spare, and liars can claim to be updated |
| Every member | With 5% churn a minute, some newcomer has always yet to speak |
| Four voters in five | A host that is the only voter would lock all its guests out by updating |
| **That, and four members in five or a week's wait** | Chosen. With a tenth lying, 30% are lost at most, and a council outlives 35%. Followers, who may lie in any number, can only delay it |

The version is fixed with a term's council, so it is known for every open round, and the vote itself can depend on it. A handshake that negotiates versions was therefore not built: two peers have the ledger to agree by.

## What an old peer must get right

- A parcel with a change that it could not decode was malformed. One updated liar could then have had a parcel sealed that no old peer can take. An unknown change now does nothing, at old and new peers alike, until its version begins.
- It stops when the next version is fixed, not when it begins. Going on for those 32 rounds would settle its open calls, but it would have to keep from stamping or voting beyond them, in four more places.
- It reads only the start of a later checkpoint, whose layout is final.

## Tests

A version that exists only with the `lab` feature gives positions to joins, so a peer that went on would number events wrongly. In virtual time, five peers update one by one with kills, and no call takes a second.
Folders that commits d3b0cf7 and 97098353 wrote are started with real daemons, move to version 1, and are replayed from their founding by a newcomer.

**Not done.** `Scope::covers` still takes parcels that name no history, in new rounds too. Only their author can make one.
