# The journal

One entry for each decision that had a real alternative: the problem, the options with their numbers, and what failed.
Entries are records, and are not rewritten when the code moves on. This index says which still hold.

**The protocol has had three forms.** It began as EpTO as published (01, 02). Then each peer sealed rounds by a vote among a private
sample of 32, its *jury* (10 to 70). That could be split by delays alone (82), and a council replaced it. So in entries up to 70, and in 80 to 84, the latencies and
costs are those of the sampled vote. [docs/benchmarks.md](../docs/benchmarks.md) has today's.

**Old words.** Those entries say juror for neighbour, pulse for heartbeat, spread for gossip, siege for throttle, and so on.
[90](90-layout.md) has the table, and [the core's front page](../crates/core/src/lib.rs) has today's glossary.

**For the short story,** read 02, 10, 11, 82, 72, 73, 112 and 113.

## The order and the vote

| Entry | About | Holds? |
|---|---|---|
| [01](01-textbook-baseline.md) | EpTO as published, built as the baseline | Yes. It runs as `sim --protocol textbook` |
| [02](02-textbook-failures.md) | Where it fails: bloat, stale views, clock skew, a silent skip | Yes |
| [10](10-sealed-rounds.md) | From ageing events to sealing rounds | **In part.** Rounds, parcels and stamping again do. Its vote is gone |
| [13](13-closing.md) | When to close a round | **In part.** The stable age and its grace do. Closing on the jurors' word is gone |
| [14](14-clock.md) | A clock that one peer cannot move | Yes |
| [17](17-tiebreak.md) | Sets suggested by lot, for contested rounds | **In part.** Seats now make the suggestions, under Tendermint's locks |
| [30](30-vote.md) | The sampled vote | **No.** It can be split: 82 |
| [31](31-trust.md) | Five holes around the sampled vote | **Mostly not.** Proofs have replaced juries and advisers |
| [72](72-the-council.md) | Why a council, which vote, and why no beacon | Yes |
| [73](73-collectors.md) | Collecting 2,048 votes twice a round, and what it did to the p99 | **In part.** Collectors are now hubs: 112 |
| [71](71-the-council-for-users.md) | The council as users meet it, and its math | **In part.** Since 105 a newcomer is live before it sits |
| [93](93-searching-the-vote.md) | Searching the council's vote exhaustively | Yes |
| [99](99-attacking-the-council.md) | Attacking the council | Yes |
| [104](104-counting-the-evicted.md) | Counting the evicted, so that evictions do not lower f | Yes |
| [105](105-seating-restarting-and-quitting.md) | Seating only members that can vote; the waits after a restart and to quit | **In part.** 123 extends the jump to eight seats, and keeps it out of world time |
| [92](92-attacking-catch-up-and-evictions.md) | Attacking catch-up and evictions | **In part.** 100 replaced members' vouching for checkpoints |

## Gossip, load and cheaters

| Entry | About | Holds? |
|---|---|---|
| [11](11-spread.md) | Push with a reach, then announce and pull | **In part.** In a large world with strong lines, bodies go by 113 |
| [112](112-hubs-and-drafts.md) | Hubs, a cutoff near the publisher, and prevoting drafts unseen | Yes |
| [113](113-trees.md) | Trees for the bodies, and gossip for the names | Yes |
| [114](114-roles-follow-lines.md) | Leaves, slow heartbeats, and keeping to half of a line | Yes |
| [12](12-uplink.md) | Finding the uplink's rate | **No.** [85](85-congestion-control.md) has replaced it |
| [85](85-congestion-control.md) | Pacing, and two congestion controllers | Yes |
| [15](15-admission.md) | Refusing what does not fit | **In part.** The fair share does. Its bars on heavy publishers are gone: 18 |
| [86](86-publishing.md) | One decision on publishing, expiry, and repair of lost pushes | Yes |
| [87](87-after-a-cut.md) | Being usable after a cut: rejoining while replaying, and a stall that renewed itself | Yes |
| [18](18-floods.md) | Floods: a throttle, and then a mute | **In part.** The throttle does. 106 replaced the mute |
| [106](106-gangs-and-fair-shares.md) | Fair shares in place of mutes, surrounded members, and room for bursts | Yes |
| [35](35-cheaters.md) | The first cheaters, and the first defences | **In part.** The attacks do. 17 and 18 replaced the defences |
| [109](109-one-member-against-all.md) | False lists, junk, cancelling keys, and a hostile member in CI | Yes |
| [47](47-starvation.md) | When the processor is what is full | Yes, in outline |
| [70](70-pressing.md) | Hedged requests, for one miss in a billion | Yes. 71 adds the proof's share of the deadline |

## Joining, disks and the owner

| Entry | About | Holds? |
|---|---|---|
| [16](16-catch-up.md) | How fast a returning peer catches up | **No.** 20 replaced it |
| [20](20-joining.md) | Fetching history from many servers | **In part.** Fetching ahead from many peers does, as 117 simplified it. History is now believed on its proofs, without stages or guides |
| [117](117-one-downloader.md) | Catching up as one state machine, with one downloader and one retry timer | Yes |
| [100](100-roots-of-trust.md) | Three roots of trust, in place of members' vouching | Yes |
| [101](101-finding-the-world.md) | Stale contacts, meeting points and host names | Yes |
| [40](40-log.md) | Our own log, or an embedded store | Yes |
| [46](46-snapshots.md) | The game's snapshots | **In part.** 103 replaced the survey |
| [48](48-parcels-once.md) | Writing each parcel once | Yes. Now only seats write parcels before the block |
| [51](51-owner.md) | The owner's recovery, and certificates without a wall clock | **In part.** Certificates do. 97 replaced the recovery |
| [94](94-keys.md) | Idempotency keys that outlast the disk | Yes |
| [95](95-copied-folders.md) | Recognising a copied folder, and a second founding | Yes |
| [96](96-retention.md) | What a log may drop | **In part.** Since 111 empty rounds take far less room, and are stepped over without trust |
| [111](111-quiet-worlds.md) | Stepping over quiet stretches, and what an idle peer writes | Yes |
| [97](97-recovery.md) | A recovery from any former member's folder | Yes |
| [102](102-histories.md) | Histories: telling every peer and game what a recovery gave up | Yes |
| [98](98-quitting-and-moving.md) | Quitting together, and coming back somewhere else | Yes |
| [103](103-sealed-snapshots.md) | Sealing snapshot hashes in the order | Yes |

## Transport, API and code

| Entry | About | Holds? |
|---|---|---|
| [41](41-transport.md) | From iroh to plain QUIC | Yes |
| [42](42-home-routers.md) | Getting through home routers | **In part.** Since 107 a relay no longer tells a peer its address |
| [107](107-knocks-and-witnesses.md) | Knocks and witnesses: what one member could do to the transport | Yes |
| [108](108-no-hidden-server.md) | Port mapping, IPv6, and keeping traffic off relays | Yes, but 126 replaces its library |
| [43](43-one-peer.md) | What one peer costs | **In part.** The method does. 44 overturns its verdict on timers |
| [44](44-waking-less.md) | Waking once a tick | Yes |
| [45](45-local-api.md) | The local API | Yes |
| [118](118-heuristics-of-links-and-publishing.md) | Switching off each heuristic of the links and of publishing, and why all stay | Yes |
| [115](115-a-second-attack.md) | A second attack, on catching up, the transport and the hubs | Yes |
| [119](119-attacking-the-hubs.md) | Attacks on hubs and drafts, two of which stopped a world for good | Yes |
| [120](120-world-time.md) | World time, joins and leaves, and commit and reveal | Yes |
| [121](121-tickets.md) | Tickets, UPnP and finding peers on a LAN | Yes. 126 adds NAT-PMP |
| [122](122-codes.md) | Codes for errors and states, in every language | Yes |
| [123](123-quitting-among-friends.md) | Quitting in two seconds among up to eight, and naming the voters | Yes. 126 cures the case of all but one |
| [126](126-the-first-evening.md) | When all but one quit; one way to ask a router; the upload limit | Yes |
| [127](127-a-strangers-game.md) | A game in two languages, from the guides alone | Yes |
| [124](124-the-tentative-stream.md) | The tentative stream, and three rules for its guess | Yes |
| [125](125-updating.md) | Moving a running world to a new version | Yes |
| [65](65-skyreach.md) | The example game, the demo and the first bindings | Yes. 91 has today's bindings |
| [90](90-layout.md) | The core's folders and words, and its size | Yes |
| [91](91-bindings.md) | C#, Python, Node.js and other platforms | Yes |

## Testing and measuring

| Entry | About | Holds? |
|---|---|---|
| [49](49-a-leaping-clock.md) | A test that failed once | Yes |
| [50](50-checker.md) | A checker for three billion deliveries | Yes. 81 makes it stricter |
| [55](55-simulator.md) | A simulator that runs in windows | Yes |
| [56](56-fuzzing.md) | What the first fuzzer of scenarios found | **In part.** The method does. Its fence is gone, and 81 withdraws excuses |
| [57](57-simulator-memory.md) | The simulator's memory and speed | Yes |
| [60](60-swarm.md) | Real processes without a coordinator | **In part.** 84 moves the injected network below QUIC |
| [61](61-real-runs.md) | What a hundred real processes showed | As history |
| [62](62-side-by-side.md) | Being fair to JGroups and NATS | Yes |
| [63](63-price-of-order.md) | Being fair to unordered gossip | Yes |
| [64](64-a-thousand-real-peers.md) | A thousand real peers | As history |
| [66](66-fuzzing.md) | Fuzzing the decoders | Yes. 109 replaces its target `swarm` |
| [67](67-benchmarks-of-the-sampled-vote.md) | Every benchmark of the sampled vote, and the comparisons with other systems | As history |
| [80](80-audit.md) | An audit from the documents alone | Yes |
| [81](81-what-the-lab-missed.md) | Seven failures that the lab had passed | Yes |
| [82](82-a-hostile-network.md) | A network that reads the votes | Yes |
| [83](83-homes.md) | The internet as homes have it | Yes |
| [84](84-below-quic.md) | The shipped program, with the network below QUIC | Yes |
| [110](110-checks-that-can-fail.md) | Running every scenario, and regressions that can fail | Yes |
| [116](116-what-was-left-stuck.md) | Slow relays, a crowd at a weak host, and the other causes of stuck seeds | Yes |
