# 121. One ticket, and getting through the host's router

**The problem.** To let a friend in took a world file, a contact, a checkpoint and a forwarded port, and two models that wrote games from the documents tripped on each.

Only the chosen options were built. `scripts/friends` tries them with real programs behind nftables NAT and miniupnpd, in network namespaces. No real home router was tried.

## Which checkpoint

The status names the *newest* checkpoint. A newcomer that starts there has a `lost` gap, and in a young world no snapshot to cross it with. A ticket therefore holds the
checkpoint that a peer would advise: the beginning of a short history, or else the one before the newest sealed snapshot.

A checkpoint also rules out belief in the contacts ([100](100-roots-of-trust.md)), so a ticket would be useless once its checkpoint was dropped.

| Option | |
|---|---|
| Fall back on most of the ticket's contacts | Friends are mostly offline, and whoever withholds the checkpoint chooses the weaker root |
| Every issuer lists itself as a lasting contact | The list is passed on, so a stranger three invitations back could mislead a peer for ever |
| **The founder lists itself, if the world lists nobody** | Kept. Entry 100 turned this down because nobody could join with the founder off. With a checkpoint in the ticket they can |

## The router

| Option | |
|---|---|
| Public relays and address discovery, run by others | A game would depend on a third party |
| Each side sends the other a ticket, and both knock | Two messages in place of one, at the same moment, and it fails with random ports |
| **UPnP, with `igd-next`, and a code that says why not** | Kept. A host does not speak NAT-PMP or PCP |
| `portmapper`, which other peers use, and which speaks all three | It takes no outside port from its caller, so under UPnP a host's tickets would stop working at each restart |

## The local network

What `mdns-sd` finds must not join the player's contacts, since a newcomer believes a majority of those. It goes in a list of its own, which is only asked the way.
The transport also dials a peer at its local address, as a peer and as a relay, because many routers loop nothing back to their own public address.

The script has a control: two peers whose addresses have both changed stay apart with the search off, and play on with it.

## A fault found on the way

A test published 16 KiB events one after another, to reach a checkpoint, and after 32 of them every call was refused for good. The publisher had passed its own limit in the ledger,
so its parcels were void. Void parcels count as usage, and it stamped them again in every round. It now waits until its usage has room for the next event.
