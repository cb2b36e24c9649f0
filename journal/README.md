# The journal

The journal has one entry for each decision that had a real alternative, and one for each bug. An entry gives the problem, the options with their numbers, and what failed.
Entries are records, and are not rewritten when the code moves on, so this index says which still hold.

## The decisions that shape today's system

| Decision | Entries |
|---|---|
| The order is agreed round by round, since EpTO's ageing of events can skip one silently. | [02](02-textbook-failures.md), [10](10-sealed-rounds.md) |
| A committee drawn by lot finalises each round, since delays alone could split a sampled vote. | [82](82-a-hostile-network.md), [72](72-the-council.md) |
| One vote races Tendermint's two, and the first to finish is final. | [5000](5000-the-rules-of-one-vote.md), [5001](5001-racing-the-two-votes.md) |
| Each peer steers its clock by its neighbours' median, so that no single peer can move it. | [14](14-clock.md) |
| Aggregators on strong lines propose each round and add up its votes. | [112](112-hubs-and-drafts.md), [114](114-roles-follow-lines.md) |
| Events travel down trees, and only their names are gossiped. | [113](113-trees.md), [5300](5300-seats-near-the-top.md) |
| Small worlds end their rounds early, with no setting. | [5400](5400-rounds-that-end-early.md) |
| Lateness is not failure, and a slower world does less work. | [1002](1002-lateness-is-not-failure.md), [1003](1003-a-slower-world-does-less-work.md), [5200](5200-the-interval-follows-the-processor.md) |
| Overload is met with fair shares, and nobody is muted. | [106](106-gangs-and-fair-shares.md) |
| Peers speak plain QUIC, with their own datagrams beside it, and need no hidden server. | [41](41-transport.md), [1220](1220-datagrams-beside-quic.md), [108](108-no-hidden-server.md) |
| The log is our own format, and not an embedded store. | [40](40-log.md) |
| A newcomer trusts only its ticket, its player or the owner's seed peers. | [100](100-roots-of-trust.md), [1260](1260-trustees-and-handovers.md) |
| A peer that is far behind starts at the newest snapshot, whose hash is in the order. | [103](103-sealed-snapshots.md), [5600](5600-leaping-to-a-snapshot.md) |
| Only the owner can restart a world that has lost its quorum, and every reader is told what that gave up. | [97](97-recovery.md), [102](102-histories.md) |
| The ledger has versions, so a world is upgraded while it runs. | [1280](1280-versions-of-the-ledger.md) |
| What a release has computed stays fixed, and new rules go by the ledger's version or the module's ABI. | [8000](8000-rules-that-changed-under-one-number.md), [8100](8100-abi-2-and-ledger-4.md) |
| Idempotency keys are in the order, so they outlast a disk. | [94](94-keys.md) |
| A reader resumes by one opaque bookmark. | [1024](1024-one-opaque-place.md) |
| Light clients go through gateways, and check signed heads. | [1340](1340-clients-and-gateways.md), [1361](1361-signed-heads.md) |
| A world carries its rules as one WebAssembly module, which meters itself. | [4700](4700-a-world-carries-its-rules.md), [4300](4300-a-module-that-limits-itself.md), [4400](4400-one-engine-on-a-module.md) |
| A game's state is a Merkle tree whose copies share nodes. | [4301](4301-the-store.md) |
| The simulator and the daemon drive one core, and an independent checker judges both. | [55](55-simulator.md), [50](50-checker.md), [4201](4201-a-truer-yardstick.md) |

[4900](4900-where-the-time-goes.md) shows where the time goes among 5,000 real peers, and [5500](5500-cold-caches.md) where one peer's processor time goes.

## Reading older entries

**The protocol has had three forms.** It began as EpTO as published (01, 02), which is the first version, commit `ed23ad7`. Then each peer finalised rounds by a vote among a private sample of 32, its *jury* (10 to 70).
Delays alone could split such a vote (82), so a committee replaced it. The latencies and costs in entries up to 70, and in 80 to 84, are those of the sampled vote. [The benchmarks](../docs/benchmarks.md) have today's.

**Entries use the code's words,** such as council, seat, hub and parcel, and [the glossary](../docs/glossary.md) gives the manual's word for each. [90](90-layout.md) translates the still older words of the first entries.

**Commits are named by hash,** since the repository has no tags and no branch but `main`. A rejected design is kept in that history, and its entry gives the commit.
The code of four older ones is lost: the echo of [1800](1800-a-starved-router.md), the curve arithmetic of [1820](1820-our-own-curves.md) and [1880](1880-what-a-page-spends.md), and the 8 ticks of [1821](1821-many-small-cuts.md).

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
| [1120](1120-attacks-on-votes-of-several-rounds.md) | Attacks on votes of several rounds | Yes |
| [1200](1200-checking-a-certificate.md) | Checking a certificate | Yes |
| [1640](1640-checking-against-ones-own-vote.md) | Checking a certificate against one's own vote | Yes |
| [1201](1201-fewer-sums.md) | Fewer sums, and unchecked ones | Yes |
| [1202](1202-a-split-known-from-the-votes.md) | A split that is known from the votes | Yes |
| [1840](1840-redrafts.md) | Hubs redraft a split round | Yes |
| [1841](1841-bars-that-split-the-vote.md) | Bars that split the vote, and late gossip | Yes |
| [1203](1203-the-fast-path.md) | Why there is no fast path | **No.** 5000 replaced it |
| [1204](1204-a-thousand-real-peers.md) | A thousand real peers, and a slow machine in a healthy world | Yes |
| [1205](1205-strides-on-one-machine.md) | Strides on one full machine | No: [5200](5200-the-interval-follows-the-processor.md) |
| [1360](1360-events-of-clients.md) | Clients' events, in their gateways' parcels | Yes |
| [1361](1361-signed-heads.md) | Proving a topic by a head that trustees sign after the vote | Yes |
| [1480](1480-a-full-gateway.md) | A full gateway, and two faults of clients that stay | Yes |
| [1481](1481-what-clients-cost.md) | What clients cost the members, and what a page costs its player | Yes |
| [1482](1482-a-game-in-topics.md) | One copy of a game in each topic | Yes |
| [1483](1483-clients-on-busy-machines.md) | Clients' events overload members on busy machines | Yes |
| [1680](1680-a-dead-standby.md) | A client's standby may be dead too | Yes |
| [1880](1880-what-a-page-spends.md) | A page spends its time on one pairing a round | Yes |
| [1881](1881-why-clients-slow-the-members.md) | Why clients slow the members | Yes |
| [1882](1882-two-gateways-that-carry-nothing.md) | Two gateways that carry nothing | Yes |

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
| [1002](1002-lateness-is-not-failure.md) | Lateness is not failure | Yes |
| [1003](1003-a-slower-world-does-less-work.md) | A slower world does less work | Yes |
| [1240](1240-reliable-trees.md) | Losses mended within the trees, and how much a parent gives | Yes |
| [1241](1241-a-crowded-world.md) | A crowded world: the hubs' uplinks, and rations | Yes |
| [1242](1242-mute-hubs-and-idle-sources.md) | Mute hubs, idle sources and forgers | Yes |

## Joining, disks and the owner

| Entry | About | Holds? |
|---|---|---|
| [16](16-catch-up.md) | How fast a returning peer catches up | **No.** 20 replaced it |
| [20](20-joining.md) | Fetching history from many servers | **In part.** The fetching does. History is now believed on its proofs, without stages or guides |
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
| [1061](1061-hosts-in-ordinary-homes.md) | Hosts in ordinary homes | Yes |
| [1260](1260-trustees-and-handovers.md) | One peer and a ticket: trustees and their handovers | Yes |
| [1261](1261-a-replay-that-idled.md) | A replay that idled, and advice that nobody retained | Yes |
| [1262](1262-a-login-wave-behind-home-routers.md) | A login wave behind home routers | Yes |
| [1263](1263-a-minute-for-lasting-contacts.md) | A minute for silent lasting contacts, and their word afterwards | Yes |
| [1264](1264-what-is-still-stuck.md) | What is still stuck until a person acts | Yes |
| [1460](1460-lasting-contacts-that-have-left.md) | Lasting contacts that have signed that they left | Yes |
| [1461](1461-the-slowest-joins-of-a-wave.md) | The slowest joins of a login wave | Yes |
| [1462](1462-a-search-under-the-new-rule-of-trust.md) | A search under the new rule of trust, and the rows that are still stuck | Yes |
| [1660](1660-an-adviser-that-goes.md) | A contact that answers once, and then goes | Yes |
| [1661](1661-two-stuck-rows-fewer.md) | Two stuck rows fewer, and why the rest stay | Yes |
| [1662](1662-more-seeds-and-a-larger-wave.md) | More seeds under the rule of trust, and a login wave among 3,000 | **In part.** 1860 cures the wave |
| [1860](1860-a-crowd-at-the-same-two-dozen.md) | A crowd that was sent to the same two dozen servers | Yes |
| [1861](1861-a-relay-that-hands-out-everything.md) | Twenty friends behind one slow relay | Yes |
| [1862](1862-a-date-that-takes-two-words.md) | A leap of the world's date takes the owner and most seats | Yes |
| [1863](1863-what-else-was-stuck.md) | A weak seat, hidden contacts and empty rounds past a recovery | Yes |
| [1280](1280-versions-of-the-ledger.md) | Versions of the ledger, and updates that roll | Yes |
| [1281](1281-hubs-a-few-at-a-time.md) | Hubs a few at a time, and why there is no beacon | Yes |
| [1282](1282-settings-and-bans.md) | Settings that change, bans in any world, and accounts | Yes |
| [1283](1283-migrating-old-folders.md) | Migrating folders of log formats 3, 5 and 6 | Yes |
| [1284](1284-a-week-among-friends.md) | Suspending a peer, and how many evenings need the owner | Yes |
| [4700](4700-a-world-carries-its-rules.md) | How a world names its module of rules, and how that spreads | Yes |

## Transport, API and code

| Entry | About | Holds? |
|---|---|---|
| [41](41-transport.md) | From iroh to plain QUIC | Yes |
| [42](42-home-routers.md) | Getting through home routers | **In part.** Since 107 a relay no longer tells a peer its address |
| [107](107-knocks-and-witnesses.md) | Knocks and witnesses: what one member could do to the transport | Yes |
| [108](108-no-hidden-server.md) | Port mapping, IPv6, and keeping traffic off relays | Yes |
| [43](43-one-peer.md) | What one peer costs | **In part.** The method does. 44 overturns its verdict on timers |
| [44](44-waking-less.md) | Waking once a tick | Yes |
| [45](45-local-api.md) | The local API | Yes |
| [119](119-attacking-the-hubs.md) | Attacks on hubs and drafts, two of which stopped a world for good | Yes |
| [120](120-world-time.md) | World time, joins and leaves, and commit and reveal | Yes |
| [121](121-tickets.md) | Tickets, UPnP and finding peers on a LAN | Yes |
| [122](122-codes.md) | Codes for errors and states, in every language | Yes |
| [123](123-quitting-among-friends.md) | Quitting in two seconds among up to eight, and naming the voters | Yes |
| [65](65-skyreach.md) | The example game, the demo and the first bindings | Yes. 91 has today's bindings |
| [90](90-layout.md) | The core's folders and words, and its size | Yes |
| [91](91-bindings.md) | C#, Python, Node.js and other platforms | Yes |
| [1023](1023-a-commit-is-a-compare-and-set.md) | A cursor's commit is a compare-and-set | Yes |
| [1024](1024-one-opaque-place.md) | One opaque place, and one rule for a position without it | Yes |
| [1025](1025-three-cures-that-were-not-built.md) | Three cures that were not built | Yes |
| [1040](1040-a-batch-stops-at-its-first-failure.md) | A batch stops at its first failure | Yes |
| [1041](1041-numbered-keys.md) | Numbered keys | Yes |
| [1042](1042-readers-and-memory.md) | Readers, threads and one bound on memory | Yes |
| [1100](1100-splits-and-seats-with-no-game.md) | Splits, and seats with no game | Yes |
| [1121](1121-guests-that-overrule-a-running-game.md) | Guests that overrule a running game | Yes |
| [1081](1081-the-chains-crate.md) | The chain's crate, and one definition of sealed | Yes |
| [1082](1082-owners-for-the-peers-state.md) | Owners for the peer's state | Yes |
| [1220](1220-datagrams-beside-quic.md) | Datagrams beside QUIC | Yes |
| [1221](1221-where-a-peers-time-goes.md) | Where a peer's time goes | **In part.** 1641 overturns its verdict on link-time optimisation |
| [1222](1222-remembered-keys.md) | Publishers' keys, remembered decompressed | **In part.** 1821 uses the AVX-512 backend |
| [1641](1641-whole-program-optimisation.md) | Whole-program optimisation, measured within one swarm | Yes |
| [1820](1820-our-own-curves.md) | Our own arithmetic for AVX-512, built and not used | Yes |
| [1821](1821-many-small-cuts.md) | Small cuts to a peer's processor time, and what is left | Yes |
| [5500](5500-cold-caches.md) | The roofline of a real peer, huge pages, and why tuning is nearly spent | Yes |
| [1300](1300-the-game-layer.md) | The game layer | **In part.** 4400 replaces its native hosts |
| [4400](4400-one-engine-on-a-module.md) | One engine, on a module | Yes |
| [4401](4401-allowances.md) | Allowances of steps | Yes |
| [4402](4402-rescues-and-desyncs.md) | Activations, rescues and desyncs | Yes |
| [1301](1301-tentative-events.md) | Showing others' events before they are final | Yes |
| [1340](1340-clients-and-gateways.md) | Clients and gateways | Yes |
| [4300](4300-a-module-that-limits-itself.md) | A module that limits and resets itself | Yes |
| [4301](4301-the-store.md) | The store's tree, and what a move costs | Yes |
| [4302](4302-stored-games-come-across.md) | Stored games come across to a module | Yes |
| [4303](4303-moves-share-syncs.md) | Moves share the outbox's syncs | Yes |
| [4500](4500-a-rust-state-as-entries.md) | A Rust game's state as entries of JSON | Yes |
| [4501](4501-moves-and-news-over-http.md) | Moves and news over HTTP | Yes |
| [4600](4600-javascript-rules-in-a-module.md) | JavaScript rules in a module | Yes |
| [4601](4601-a-screens-view-and-a-pages-engine.md) | A screen's view of the state, and a page's engine | Yes |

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
| [1004](1004-the-simulators-processor.md) | The simulator's processor | Yes |
| [1083](1083-what-the-processor-model-found.md) | What the default processor model found in the tests | Yes |
| [1060](1060-a-short-gate.md) | A short gate | Yes |
| [1080](1080-a-digest-of-every-output.md) | A digest of every output, and pinned bytes | Yes |
| [1101](1101-benchmarks-of-the-council.md) | Benchmarks of the council, before and after hubs | As history |
| [1102](1102-the-audits-runs.md) | The audit's runs, up to commit 97098353 | As history |
| [1103](1103-earlier-releases-and-a-beacon.md) | Earlier measurements of real peers, misses and backdated bids, and what a beacon would save | As history |
| [1302](1302-a-check-of-trustees-channels-and-settings.md) | A check of the trustees, the channel and the owner's settings | Yes |
| [1303](1303-a-check-of-clients.md) | A check of clients, gateways and prediction | Yes |

## Bugs

Each of these entries is one bug: how it showed, its cause, its fix and its test. [The known issues](../docs/known-issues.md) list those that are still open.
Where these disagree with an earlier entry, they hold. [199](199-features-that-were-left-out.md) names the features that were left out to make room for them.

### Disks, backups and founding

- [200](200-founding-twice.md) A founder that had lost its log began a second history
- [201](201-backup-of-this-run.md) A backup that was poured into the same files passed for the original
- [202](202-failed-sync.md) After a failed sync, a restart built on bytes that were not on the disk
- [203](203-snapshot-read-error.md) One read error deleted a confirmed snapshot
- [204](204-damage-in-old-history.md) One bad bit in old history ended a lone host's world
- [205](205-repair-drops-a-snapshot.md) A repair dropped a confirmed snapshot of a position that stood
- [206](206-old-keys-in-a-new-folder.md) Old keys in a new folder were taken never to have run
- [207](207-a-friends-log.md) A friend's log passed for the peer's own
- [208](208-counter-file-fails-open.md) The counter file failed open
- [209](209-stamp-write-error.md) One failed write of the stamp let a host found twice
- [210](210-lock-removed.md) With `lock` removed, two peers wrote one log
- [211](211-old-log-put-back.md) An old log that was put back was trusted
- [212](212-no-time-of-birth.md) Where files have no time of birth, a backup passed for the original
- [213](213-a-made-up-world.md) A newcomer's only contact could give it a made-up world
- [214](214-failed-log-line.md) The daemon died when it could not write a log line
- [215](215-interrupted-checkpoint.md) A checkpoint that a crash interrupted was never written
- [216](216-stamp-read-error.md) One read error on the stamp made a folder a copy for good
- [217](217-interrupted-first-host.md) A first `host` that was interrupted could not be run again
- [218](218-retention-on-a-full-disk.md) Lowering the retention did not free a full disk
- [219](219-verify-misses-a-lost-end.md) `log verify` called a log sound that had lost an accepted event
- [220](220-live-before-founded.md) A founder was live before its founding was synced
- [221](221-error-taken-for-absent.md) A file that could not be looked at was taken for absent
- [222](222-id-restamps-a-folder.md) `murmuration id` stamped a restored folder as new
- [223](223-address-written-in-place.md) A crash could erase a peer's remembered port and contacts
- [224](224-strays-deleted-too-soon.md) Unlisted snapshots were deleted before the new one was stored
- [225](225-log-removed-while-running.md) A peer whose log was removed went on accepting events

### Answers to a game

- [240](240-a-retry-was-refused.md) A retry was refused although its event was delivered
- [241](241-never-and-then-delivered.md) A look-up said never, and the event was then delivered
- [242](242-leavers-aged-keys.md) Friends who quit shortened the life of a key
- [243](243-a-busy-publisher-forgot-keys.md) A busy publisher forgot young keys
- [244](244-one-key-in-two-encodings.md) One key was sent in two encodings
- [245](245-a-frame-loop-under-tokio.md) A frame loop under an async main got no more events
- [246](246-a-handler-that-throws.md) A C# handler that threw cost an event
- [247](247-two-cursors-were-one.md) Two cursors were one
- [248](248-receipts-for-given-up-events.md) A peer confirmed an event that it knew to be given up
- [249](249-a-late-snapshot.md) A late snapshot of given-up events was stored
- [250](250-a-position-from-a-lost-recovery.md) A new log served a bare position from a recovery that lost
- [251](251-a-slow-reader.md) A slow reader got given-up events after its peer had heard
- [252](252-two-recoveries-one-name.md) Two recoveries got one name
- [253](253-a-bookmark-in-other-events.md) A bookmark resumed among other events
- [254](254-two-sides-never-met.md) The two sides of a recovery never met
- [255](255-a-wrong-game-defined-the-hash.md) A game that was known to be wrong got its hash sealed
- [256](256-a-desync-was-forgotten.md) A desync was forgotten
- [257](257-the-time-at-a-wake-up.md) Two copies of a game had two times at one wake-up
- [258](258-a-snapshot-of-what-was-just-read.md) A snapshot of what the stream had just given was refused
- [259](259-a-showdown-called-given-up.md) A showdown that stood was called given up
- [260](260-skyreach-and-word-size.md) One move split Skyreach by word size
- [261](261-a-status-of-two-rounds.md) A status paired one round with the council of another
- [262](262-skyreach-and-presence.md) Skyreach panicked in a world with presence
- [263](263-waiting-to-be-live.md) The wait to be live never ended at a diverged peer
- [264](264-a-callback-that-calls-its-peer.md) A Python callback that called its peer hung every call
- [265](265-a-history-that-nobody-heard-of.md) A reader from an unknown history waited for ever
- [266](266-a-reveal-over-the-limit.md) A cheater could reveal more than the limit
- [267](267-a-recovery-took-world-time.md) A recovery added up to 64 rounds of world time
- [268](268-an-early-unknown.md) Calls got an early 504 after a recovery
- [269](269-a-seat-with-no-game.md) One seat with no game kept newcomers from a snapshot
- [270](270-a-snapshot-dropped-as-it-was-stored.md) A snapshot was dropped as it was stored

### Liars, guests and strangers

- [280](280-empty-rounds-and-evictions.md) From empty rounds to a split
- [281](281-hellos-in-many-versions.md) Hellos in many versions
- [282](282-a-stream-of-hellos.md) A stream of hellos
- [283](283-a-draft-in-other-versions.md) A draft that seats held in other versions
- [284](284-a-guest-that-hurries-rounds.md) A guest that hurried the rounds
- [285](285-a-jump-past-the-answer.md) A jump past the time to answer
- [286](286-a-false-router.md) A false router
- [287](287-records-from-strangers.md) Records from strangers
- [288](288-suggestions-without-end.md) Suggestions without end
- [289](289-long-names-in-a-report.md) Long names in a hub's report
- [290](290-the-token-and-a-dead-peers-port.md) The token, and a dead peer's port
- [291](291-followers-with-a-say.md) Followers with a say
- [292](292-a-fifth-that-stays-behind.md) A fifth that stays behind
- [293](293-guests-that-crash-together.md) Guests that crash together
- [294](294-keeping-newcomers-out.md) Keeping newcomers out
- [295](295-the-work-of-changes.md) The work of one member's changes
- [296](296-parcels-in-the-feed.md) Parcels in the feed
- [297](297-revoking-twice.md) Revoking a player twice
- [298](298-what-lying-hubs-had-left.md) What lying hubs had left
- [299](299-keys-that-cost-nothing.md) Keys that cost nothing, in the transport

### Stuck peers and worlds

- [320](320-a-cached-missing.md) A cached "missing" made a member skip a retained event
- [321](321-five-ways-to-keep-a-peer-from-catching-up.md) Five ways to keep a peer from catching up
- [322](322-an-old-checkpoint-under-a-later-round.md) One liar kept a replay from ever ending
- [323](323-a-ticket-that-lost-events.md) A fresh ticket made a member skip events that were retained
- [324](324-a-checkpoint-that-was-given-up.md) A checkpoint of a history that was given up kept a newcomer out
- [325](325-a-stretch-dropped-as-it-ends.md) Three seconds away stranded a member of a quiet world
- [326](326-one-rule-for-holes.md) Retention left holes that nobody could cross
- [327](327-the-last-council-as-a-root.md) A member that was away past retention had nobody to believe
- [328](328-carrying-what-a-witness-lacks.md) An old ticket failed if the witnesses were reached only through others
- [329](329-a-way-back-beside-the-log.md) A host or a guest that lost its log could not find its friends
- [330](330-witnesses-that-wait-for-each-other.md) Peers that were each other's witnesses waited for ever
- [331](331-silent-lasting-contacts.md) Nobody joins without a checkpoint while most lasting contacts are silent
- [332](332-leavers-of-a-large-world.md) In a world of over 48, polite leavers handed the council to the dead
- [333](333-a-relay-on-a-home-line.md) A slow relay stopped twelve friends
- [334](334-joiners-that-died.md) Joiners that died were given seats
- [335](335-an-expired-seat.md) A seat whose certificate had run out could not restart
- [336](336-the-last-proofs.md) A host that handed over took the last proofs with it
- [337](337-leaving-without-a-word.md) Friends who quit during a cut stranded the last one, and reported success
- [338](338-a-server-with-a-hole.md) A server with a hole was never asked for the rounds that it had
- [339](339-a-ticket-for-a-dropped-checkpoint.md) A fresh ticket named a checkpoint that its issuer had dropped
- [340](340-roots-straight-after-the-start.md) Roots that were given straight after the start were dropped
- [341](341-a-friend-behind-nat.md) A friend who could be dialled never got back in while one behind NAT played on
- [342](342-seats-that-have-all-moved.md) Seats that have all moved never meet
- [343](343-a-crowd-at-a-weak-host.md) A crowd could not join a lone host on a slow line
- [344](344-far-peers-in-a-quiet-world.md) A far peer in a quiet world never stamped its call
- [345](345-another-worlds-ticket.md) A running peer took another world's ticket
- [346](346-voters-without-the-host.md) Voters without the host spoiled its directory
- [347](347-a-suspect-whose-hellos-are-lost.md) A running suspect whose hellos were lost could be evicted
- [540](540-a-newcomer-with-stale-contacts.md) A newcomer waits if half of its contacts are gone
- [543](543-seats-that-go-before-they-are-replaced.md) Seats that go before others have taken over

### Old disks and claimed heads

- [360](360-an-old-disk-is-shown-its-own-votes.md) An old disk is shown its own votes
- [361](361-two-old-disks-outvote-a-seat-that-remembers.md) Two old disks outvote a seat that remembers
- [362](362-a-call-is-refused-after-old-disks-delivered-it.md) A call is refused after old disks had delivered it
- [363](363-every-disk-that-had-an-event-goes-back.md) Every disk that had an event goes back
- [364](364-one-heartbeat-holds-a-lone-seat.md) One heartbeat holds a lone seat
- [365](365-a-claim-from-a-history-that-was-given-up.md) A claim from a history that was given up
- [366](366-a-roll-call-never-ends.md) A roll call never ends
- [367](367-one-proof-of-a-quiet-batch.md) One proof of a quiet batch
- [368](368-a-draw-while-newcomers-replace-leavers.md) A draw while newcomers replace leavers
- [369](369-seats-that-skipped-hold-the-world.md) Seats that skipped hold the world
- [370](370-the-fuzzer-was-easier-than-it-said.md) The fuzzer was easier than it said

### The deadline of 40 rounds

- [380](380-one-fast-timer-of-three.md) One fast timer among three sped up world time
- [381](381-a-swamped-downlink.md) A peer that fell behind filled its own downlink
- [382](382-an-outage-on-stale-views.md) An outage on top of stale views stalled the vote
- [383](383-three-near-liars.md) A publisher gave every parcel to the same three liars
- [384](384-slow-hubs.md) Slow hubs were worse than dead ones
- [385](385-back-to-lying-hubs.md) Peers went back to hubs that they had found to be liars
- [386](386-a-disk-that-stands-still.md) A peer whose disk stood still said that it was live
- [387](387-a-publisher-over-its-limit.md) A publisher that offered more than its limit got almost nothing
- [388](388-a-far-player.md) A player far from all the others could not publish
- [389](389-heartbeats-under-heavy-loss.md) Slow heartbeats cost the bound on misses under heavy loss
- [390](390-more-than-the-downlinks-carry.md) The world accepted more than its weakest downlinks carry
- [391](391-a-slow-timer.md) A slow timer pushes its own events back
- [392](392-calls-that-hang.md) Some calls get no answer within 40 rounds
- [393](393-rounds-that-are-too-short.md) Where a round trip takes over ten rounds, live peers stamped little
- [394](394-catching-up-on-slow-uplinks.md) On overloaded uplinks, catching up crawls
- [395](395-history-past-the-upload-limit.md) History was served past the upload limit
- [495](495-live-and-then-holding.md) A peer says `live` when a fault ends, and then holds
- [541](541-hubs-and-standbys-at-once.md) The world stops for 6 s when the hubs and their standbys go at once
- [542](542-more-load-than-the-uplinks-carry.md) On overloaded uplinks, calls hung and accepted events came late
- [2800](2800-eased-fault-tests-restored.md) Eased fault tests, restored
- [2801](2801-refusing-by-the-expected-wait.md) Refusing calls by the expected wait did not stop them hanging
- [3060](3060-too-few-watchers-among-starved-hubs.md) Too few watchers among starved hubs
- [3061](3061-a-starved-peer-that-took-calls.md) A starved peer that went on taking calls
- [3062](3062-world-time-on-a-swinging-delay.md) World time runs slow while the delay swings

### Found while checking the fixes

- [415](415-a-way-back-into-another-world.md) The way back led into another world, or into a history that was given up
- [416](416-an-error-at-the-end-of-a-block.md) A `with` block ended in an error if the peer could not hand over its seat
- [417](417-a-call-that-seemed-newer-than-it-was.md) A look-up said never, and a call behind a chunked body or a ping was then delivered
- [418](418-two-places-with-no-checksum.md) Server-Sent Events and Python's cursors resumed among other events
- [419](419-damage-among-empty-rounds.md) One bad bit among empty rounds cost every earlier event
- [420](420-segments-of-two-runs.md) A backup that was poured over the log brought back events that a restore had given up
- [435](435-guests-that-stop-a-restarted-clock.md) Guests stopped the clocks of restarted voters
- [436](436-followers-hellos-and-a-restarted-voter.md) Followers' hellos kept a restarted voter from publishing
- [437](437-strangers-that-claim-to-have-history.md) Strangers that claim to have history
- [450](450-an-old-disk-outwaits-its-friends.md) An old disk outwaits its friends
- [451](451-old-logs-that-the-watermark-missed.md) Old logs that the watermark missed
- [452](452-far-friends-could-not-publish.md) Far friends could not publish
- [455](455-an-evicted-founder-goes-on-alone.md) A founder's old disk went on alone beside its running friends
- [456](456-a-queue-that-looked-like-a-fast-timer.md) A filling downlink looked like a fast timer
- [457](457-a-replay-waits-for-one-slow-server.md) A replay waited for one slow server
- [470](470-old-disks-in-a-larger-council.md) Old disks in a larger council
- [471](471-a-resumed-machine-is-shown-its-own-votes.md) A resumed machine is shown its own votes
- [480](480-followers-that-claim-to-be-near.md) Followers that claim to be near
- [481](481-strangers-that-stall-a-replay.md) Strangers that stall a replay
- [482](482-followers-that-narrow-a-line.md) Followers that narrow a line
- [483](483-strangers-at-a-hole.md) Strangers at a hole
- [510](510-an-old-council-goes-on-beside-its-friends.md) An old council went on beside its running friends
- [520](520-a-restart-undid-a-stop.md) A restart undid a stop as `diverged`
- [530](530-a-certificate-that-does-not-fit.md) Lying hubs made a certificate too long
- [550](550-a-founder-that-turns-liar.md) A founder that turned liar misled or stopped newcomers
- [551](551-a-misled-peers-abdication.md) What a misled peer has signed stops it in the true world
- [560](560-contacts-that-disagreed-and-went.md) Contacts that had disagreed and gone were not reported as silent
- [570](570-a-newer-log-that-the-watermark-missed.md) A log of another run that the watermark missed
- [571](571-two-runs-across-a-hole.md) Segments of a run that was given up came back across a hole
- [572](572-a-miscounted-request.md) A look-up said never, and a call behind a miscounted request was then delivered
- [573](573-what-another-world-left-in-a-folder.md) A cursor and a way back of another world
- [574](574-a-cursor-that-would-not-go-back.md) A refused cursor would not go back, and `tail` took no checksum
- [575](575-what-followers-and-strangers-can-still-hold-up.md) What followers and strangers could still hold up
- [590](590-watermarks-of-runs-that-cast-no-vote.md) The watermark of a run that cast no vote
- [591](591-a-trusted-log-kept-its-lineage.md) A trusted log kept the lineage of the run that it gave up
- [592](592-a-date-that-never-moved.md) A connection's date that never moved, and a key that looked like a request
- [593](593-a-cursor-of-another-founding.md) A cursor of another founding skipped events
- [600](600-a-skip-past-held-rounds.md) A skip lost rounds that waited for witnesses
- [601](601-witnesses-that-have-forgotten.md) Witnesses that had forgotten old checkpoints stopped a newcomer, or made it skip
- [602](602-a-roll-call-without-the-held-rounds.md) A roll call ended without the rounds that waited for witnesses
- [610](610-a-large-world-that-does-not-recover.md) A world of 274 does not recover
- [620](620-a-skip-before-the-last-witness.md) A newcomer skipped held rounds before its last witness had answered
- [621](621-a-roll-call-of-the-first-roster.md) A roll call that waited for witnesses asked only the first roster
- [622](622-a-timeout-that-turned-into-belief.md) A peer believed an unconfirmed replay when its witnesses were late
- [623](623-witnesses-that-read-their-logs.md) Rounds with no remembered mark were believed on their proofs, or lost
- [640](640-a-resumed-machine-refused-an-accepted-call.md) A resumed machine refused a call that it had had accepted
- [641](641-what-a-recovery-leaves-to-people.md) What a recovery leaves to people
- [642](642-a-search-with-old-and-empty-disks.md) A search with old and empty disks
- [660](660-calls-hang-after-a-pause.md) Calls hung after a pause on a narrow downlink
- [680](680-votes-that-fill-the-lines.md) A burst stalls a small world whose votes nearly fill its uplinks
- [700](700-a-late-event-with-no-gap.md) A late event was dropped with no gap
- [701](701-a-replay-that-checked-no-signature.md) A replay delivered an event that nobody broadcast
- [702](702-an-event-of-a-made-up-world.md) An event that was published in a made-up world was delivered in the true one
- [703](703-liars-behind-a-faulty-game.md) Liars sealed the hash of one faulty game
- [704](704-a-frame-before-its-socket.md) A call was delivered after `never`, from a frame that came before its socket opened
- [705](705-a-certificate-from-the-future.md) A certificate that is signed on a clock far ahead expires all others
- [706](706-snapshots-retention-and-a-second-loss.md) A snapshot that is too old, a log that grows, and a second loss
- [707](707-what-cheaters-can-still-do.md) What cheaters can still do
- [708](708-what-the-transport-does-not-defend.md) What the transport does not defend
- [709](709-admitted-delays.md) Delays that earlier entries admitted
- [730](730-a-ticket-that-outlives-its-issuer.md) A newcomer waited for witnesses that had gone for good
- [731](731-a-first-contact-taken-for-an-issuer.md) A peer that had lost its log took its first contact for a ticket's issuer
- [732](732-a-guest-that-waited-for-its-host.md) A guest waited for ever for a host that had quit
- [733](733-a-restart-before-the-join.md) A newcomer that was restarted before it had joined had no witnesses
- [745](745-a-second-restore.md) A reader resumed among other events after a second restore, or where liars are borne
- [746](746-two-runs-of-one-lineage.md) Segments of two runs with one lineage made one log
- [747](747-false-and-costly-late-gaps.md) A late event was reported twice or falsely, and strangers had thousands checked at once
- [748](748-a-load-that-is-refused-needlessly.md) A small world on slow lines refuses a load that it can carry
- [770](770-a-call-stamped-two-seconds-ahead.md) A queue made a publisher stamp its calls two seconds ahead
- [771](771-a-second-try-with-no-time-left.md) A call got a second try with no time left for it
- [772](772-a-folder-that-still-said-format-7.md) The last release misread a folder that still said format 7
- [773](773-what-the-second-batch-of-fixes-cost.md) What the fixes of `murmuration/8` cost
- [800](800-a-resumed-follower-denied-its-calls.md) A resumed follower said `never` of calls that it had had accepted
- [801](801-restarts-that-looked-like-a-slow-timer.md) Quick restarts looked like a slow timer, and the world crawled
- [802](802-a-snapshot-with-no-checksum.md) A stale reader resumed at a snapshot, and others were told falsely that events were given up
- [820](820-three-more-false-issuers.md) Three more ways to take a mere contact for a ticket's issuer
- [821](821-a-ticket-that-lost-its-mark.md) A ticket lost its mark on the way to a running peer
- [822](822-a-restart-before-the-first-answer.md) A restarted newcomer forgot its ticket, or went back to an older one
- [823](823-two-more-late-events-with-no-gap.md) Two more kinds of late event were dropped with no gap
- [860](860-rounds-that-were-sealed-anew.md) Old seats went on because no word of theirs said that their council had ended
- [861](861-members-that-asked-no-witness.md) A returning seat, a lasting contact and a member that was cut off believed proofs alone
- [862](862-a-skip-from-another-history.md) A guest of a fork skipped into the true history without a word
- [840](840-three-checks-that-had-been-eased.md) Three checks of the lab had been eased
- [841](841-an-old-disk-that-was-still-blank.md) The fuzzer counted a blank disk as a log
- [842](842-contacts-that-were-said-to-disagree.md) Contacts that had not joined were said to disagree
- [843](843-lines-that-cannot-carry-the-votes.md) Lines that cannot carry the votes
- [844](844-a-crowd-at-one-server.md) A crowd of newcomers at one server
- [845](845-a-search-of-every-family.md) A search of every family, and the old stuck seeds
- [880](880-a-forged-refusal.md) One forged refusal stopped a newcomer
- [881](881-liars-take-a-public-address.md) Two liars took a public peer's address away
- [882](882-old-keys-use-up-a-hosts-knocks.md) A few keys used up the knocks at an honest host
- [883](883-a-member-that-was-upgraded-alone.md) A member that was upgraded alone did not say so
- [900](900-a-slow-timer-on-a-line-that-reorders.md) A slow timer stayed slow on a line that reorders
- [901](901-a-game-that-loaded-its-snapshot-too-early.md) A guest's game was refused at the snapshot that it had just loaded
- [902](902-events-before-the-trusted-hello.md) Events were sealed before a trusted seat's hello
- [903](903-segments-with-no-link.md) Segments of two runs made one log, if they had no links
- [904](904-a-cut-that-left-format-7.md) A repair's cut could leave a log that said format 7
- [905](905-a-machine-that-goes-back-by-a-moment.md) A machine that goes back by a moment is barred
- [920](920-two-seats-that-took-no-certificate.md) Two seats took no certificate after a long stall
- [921](921-lasting-contacts-that-waited-for-each-other.md) Lasting contacts that came back together waited for each other
- [922](922-a-replay-that-was-vetted-twice.md) A seat that had lost its log was vetted twice
- [923](923-a-resumed-follower-that-stopped.md) A resumed follower took its own old parcel for a fork
- [924](924-a-second-proof-during-a-recheck.md) A second proof stopped a seat that was rechecking
- [925](925-a-search-for-false-stops.md) A search for false stops and new waits
- [910](910-roots-of-another-world-or-an-older-time.md) A restart with no log took the wrong roots
- [911](911-a-late-gap-for-a-delivered-repeat.md) A `late` gap for an event that its round delivered
- [912](912-calls-that-hang-while-a-cut-flaps.md) Calls hung on the large side of a flapping cut
- [931](931-three-faults-of-doubted-refusals.md) Three faults in the cures for forged refusals and other versions
- [940](940-attacks-on-901-to-904.md) Attacks on 901 to 904, which found no bug
- [970](970-given-up-where-a-peer-cannot-compare.md) `given_up` from a peer that could not compare
- [980](980-streams-that-ended-without-a-word.md) Streams that ended without a word
- [981](981-a-snapshots-checksum-that-outlasts-it.md) A true place at a snapshot was called given up
- [982](982-attacks-on-980-and-981.md) Attacks on 980 and 981, which found six faults
- [983](983-a-snapshot-that-hid-the-later-ones.md) A snapshot that was not handed out hid the later ones
- [984](984-a-late-report-that-a-stop-loses.md) A stop loses the last report of late events
- [985](985-a-review-of-the-last-fixes.md) A review of 982, 1011 to 1013 and 1021, and of the checks that changed
- [971](971-what-the-third-batch-of-fixes-cost.md) What the fixes of `murmuration/9` cost
- [960](960-a-burst-that-outgrows-the-retention.md) A burst keeps a log above twice its retention
- [1020](1020-a-repair-that-left-no-checkpoint.md) A repair left rounds with no checkpoint before them
- [1021](1021-a-snapshot-where-a-stretch-was-cut.md) A snapshot just before what is left of a burst, and other attacks on 960, 1010 and 1020
- [1022](1022-a-damaged-first-segment.md) The advice for a damaged first segment left no log
- [950](950-seats-that-sealed-anew-what-they-held-back.md) Seats sealed anew the rounds that they were holding back
- [951](951-a-search-of-the-merged-cures.md) A search of the merged cures, and attacks on them
- [1000](1000-stalls-that-the-checks-had-not-traced.md) Stalls that the checks had seen and not traced
- [1001](1001-a-delayed-commit-moves-a-refused-cursor-back.md) A delayed commit moves a refused cursor back
- [1010](1010-advice-that-could-not-be-followed.md) Advice that could not be followed
- [1011](1011-reads-that-outlived-their-orders.md) Reads that outlived their orders
- [1012](1012-rate-limits-that-were-never-reviewed.md) Rate limits that were never reviewed
- [1013](1013-late-reports-in-a-world-that-holds.md) Late reports filled the log of a peer that holds
- [1014](1014-a-search-for-remote-panics.md) A search for panics that other peers can cause
- [1030](1030-a-busy-peer-that-answered-nobody.md) A peer that was short of processor time answered nobody
- [990](990-three-ways-around-a-held-round.md) Seats still sealed anew rounds whose proofs they had seen
- [991](991-a-seat-left-alone-in-a-fork.md) A seat that was left alone in a fork was never told
- [992](992-players-that-quit-and-cannot-come-back.md) Players that have quit cannot come back while most lasting contacts are gone
- [1031](1031-over-half-of-a-line.md) Some peers give over half of their line
- [1032](1032-planted-bugs-that-were-missed.md) Planted bugs that were no longer caught
- [993](993-two-more-ways-around-a-held-round.md) A pause, or one round that was fetched again, ended the wait for held rounds
- [994](994-attacks-on-990-991-and-862.md) A search after 990, 991 and 862, and attacks on them
- [995](995-a-pause-uses-up-the-wait-for-held-rounds.md) A pause uses up the wait for held rounds
- [1285](1285-one-acknowledgement.md) One acknowledgement kept a publisher's events out
- [1206](1206-calls-after-a-choked-downlink.md) A few calls hang after a choked downlink
- [1207](1207-limits-that-no-longer-hold.md) Limits that no longer hold
- [1440](1440-followers-may-cut-a-rate-once.md) Followers may cut a rate only once
- [1441](1441-waits-that-outlast-a-round.md) Waits for the processor that outlast a round
- [1400](1400-split-rounds-in-small-councils.md) Split rounds in small councils
- [1401](1401-hubs-that-resign.md) Hubs that resign
- [1402](1402-a-thousand-real-peers-again.md) A thousand real peers again
- [1500](1500-changed-tests-checked.md) A check of the tests that had been changed
- [1420](1420-the-burst-after-a-hold.md) The burst after a hold
- [1421](1421-after-a-third-is-lost.md) Why calls hung after a third of a world was lost
- [1422](1422-restarted-seats-wait-twice.md) Restarted seats wait twice
- [1442](1442-high-rates-what-is-missed.md) High rates: what is met, and what is missed
- [1443](1443-repeats-to-dead-hubs.md) Repeats to dead hubs, and sources behind a full downlink
- [1403](1403-contested-rounds-in-a-famine.md) Contested rounds in a famine
- [1404](1404-ten-thousand-again.md) Ten thousand again
- [1600](1600-a-second-commitment.md) A second commitment
- [1601](1601-two-hundred-peers-and-a-lull.md) Two hundred real peers, and a lull
- [1620](1620-rounds-that-mute-hubs-strand.md) Rounds that mute hubs strand
- [1621](1621-honest-hubs-in-a-flood.md) A flood brought honest hubs into doubt
- [1842](1842-a-flood-among-hubs.md) A flood among hubs
- [1843](1843-peers-that-are-left-behind.md) Publishers that find out last
- [1622](1622-starved-machines-in-the-simulator.md) The simulator's full machines do not fall behind
- [1700](1700-real-tests-under-pauses.md) Real-time tests under pauses
- [1900](1900-a-snapshot-on-its-way.md) A newcomer that started just past a snapshot on its way
- [1901](1901-large-events-at-a-starved-peer.md) Large events at a starved peer
- [1902](1902-a-second-reading-of-changes.md) A second reading of changed tests, and of changes to the vote and to trust
- [1800](1800-a-starved-router.md) A starved router, and a wait for silent hubs that was not needed
- [1801](1801-sums-and-small-regions.md) A wasted sum, and regions that wait for one parcel
- [1802](1802-one-stride-for-all.md) One stride for all
- [1803](1803-a-thousand-with-a-prompt-router.md) A thousand real peers, with a prompt router
- [1804](1804-a-slow-uplinks-lead.md) A slow uplink's lead comes out of the deadline

### The game layer

- [2000](2000-a-moves-identity.md) A move's identity
- [2001](2001-a-page-that-was-ready-too-soon-dropped-a-move.md) A page that was ready too soon dropped a move
- [2002](2002-two-tabs-confirmed-moves-that-never-happened.md) Two tabs confirmed moves that never happened
- [2003](2003-a-browsers-crash-doubled-a-move.md) A browser's crash doubled a move
- [2004](2004-the-back-button-dropped-a-move.md) The Back button dropped a move
- [2005](2005-a-restored-backup-doubled-a-move.md) A restored backup doubled a move
- [2006](2006-outcomes-that-were-never-reported.md) Outcomes that were never reported
- [2007](2007-a-move-of-one-world-had-its-turn-in-another.md) A move of one world had its turn in another
- [2008](2008-one-damaged-byte-emptied-the-outbox.md) One damaged byte emptied the outbox
- [2009](2009-a-commitment-did-not-outlast-a-crash.md) A commitment did not outlast a crash
- [2010](2010-the-second-edition.md) The second edition of the game layer
- [2011](2011-the-log-outran-the-last-snapshot.md) The log outran the last snapshot
- [2012](2012-a-game-that-had-drifted-was-never-told.md) A game that had drifted was never told
- [2013](2013-a-showdown-that-outlived-the-log-stopped-every-game.md) A showdown that outlived the log stopped every game
- [2014](2014-a-page-that-loaded-during-a-showdown-lost-its-bid.md) A page that loaded during a showdown lost its bid
- [2015](2015-a-float-reached-rusts-rules-changed.md) A float reached Rust's rules changed
- [2016](2016-a-rust-game-stored-what-it-could-not-read.md) A Rust game stored what it could not read
- [2017](2017-a-recovery-dropped-a-players-account.md) A recovery dropped a player's account
- [2018](2018-a-second-device-replaced-a-sealed-bid.md) A second device replaced a sealed bid
- [2019](2019-a-ban-left-a-key-its-account.md) A ban left a key its account
- [2020](2020-a-mended-game-did-not-end-a-split.md) A mended game did not end a split
- [2021](2021-a-tentative-move-was-never-withdrawn.md) A tentative move was never withdrawn
- [2022](2022-a-power-cut-can-lose-the-last-move.md) A power cut can lose the last move
- [2023](2023-a-session-stopped-sending-when-the-ledger-moved-on.md) A session stopped sending when the ledger moved on
- [2024](2024-a-hosts-renewal-took-its-account.md) A host's renewal took its account
- [2025](2025-a-ban-reached-only-one-topic.md) A ban reached only one topic
- [2026](2026-an-outbox-overtook-its-own-moves.md) An outbox overtook its own moves
- [2027](2027-a-host-gave-out-its-own-view-of-its-name.md) A host gave out its own view of its name
- [2028](2028-a-name-with-only-ipv6-could-not-be-joined.md) A name with only IPv6 could not be joined
- [2029](2029-a-banned-key-bid-for-its-old-account.md) A banned key bid for its old account
- [2030](2030-an-outbox-outgrew-a-pages-storage.md) An outbox outgrew a page's storage

### Games' states and the packages

- [2100](2100-a-move-that-names-proto.md) A move that names `__proto__`
- [2101](2101-the-last-index-of-an-array.md) An index that a snapshot drops
- [2102](2102-a-setter-that-was-not-undone.md) A change through a setter was not undone
- [2103](2103-a-rule-that-runs-out-of-stack.md) A rule ran out of stack at one player only
- [2104](2104-a-state-too-deep-to-save.md) A state grew too deep to save
- [2105](2105-records-of-one-name.md) A snapshot changed a record's class
- [2106](2106-a-set-that-the-rule-has-just-stored.md) A set that the same rule had stored had hash order
- [2107](2107-a-migration-in-hash-order.md) A migration read sets in hash order
- [2108](2108-the-order-of-a-records-fields.md) A snapshot reordered a record's fields
- [2109](2109-a-record-with-slots.md) A record with slots lost its fields
- [2110](2110-a-set-of-records.md) A set of records ended every session
- [2111](2111-telling-a-list.md) `tell` of a list undid its rule
- [2112](2112-a-moves-declared-types.md) A move got strings for its integer keys
- [2113](2113-a-cached-property.md) The screen changed the state through a cached property
- [2114](2114-a-signal-in-a-rule.md) A signal's exception refused a move at one player
- [2115](2115-fields-of-one-name.md) A snapshot in C# merged fields of one name
- [2116](2116-a-fixed-buffer.md) A snapshot in C# cut a fixed buffer
- [2117](2117-a-listener-that-throws.md) A listener that threw froze its session
- [2118](2118-outcomes-in-pythons-queue.md) Python's queue lost outcomes
- [2119](2119-a-snapshot-from-a-reused-buffer.md) A client stored a later state under an earlier place
- [2120](2120-a-poll-that-fell-behind.md) Python's `poll` fell behind without end
- [2121](2121-another-daemon-on-the-old-port.md) A client gave up while another daemon had its port
- [2122](2122-calls-after-a-stop.md) Calls to a stopped peer gave other codes
- [2123](2123-a-forked-worker-keeps-the-folder.md) A forked worker kept a stopped peer's folder
- [2124](2124-a-stream-after-ctrl-c.md) A client's stream ended silently after Ctrl-C
- [2125](2125-events-past-a-gap.md) A game in C# that quit played on past a gap
- [2126](2126-a-batch-that-lands-after-never.md) A batch that was given up landed after `never`
- [2127](2127-a-deletion-that-comes-late.md) A deletion that came late removed a later commit
- [2128](2128-a-change-of-directory.md) A peer lost its folder at a change of directory
- [2129](2129-a-client-in-a-forked-worker.md) A client never published in a forked worker
- [2130](2130-an-answer-cut-in-its-headers.md) A cut answer was taken for an empty snapshot
- [2131](2131-a-status-as-a-place.md) A status lost its checksum as a place
- [2132](2132-a-resumed-programs-numbers.md) A resumed program got old receipts
- [2133](2133-the-eased-fault-tests-run-again.md) Some eased fault tests, run at their old sizes
- [2600](2600-a-new-object-stays-plain.md) An object that a rule had just stored was no plain object
- [2601](2601-an-operator-that-did-not-change-its-set.md) `|=` and `+=` left the caller's set or list unchanged
- [2602](2602-a-record-that-left-its-set.md) A record could not change its hash after it had left its set
- [2603](2603-ctrl-c-took-an-item.md) Ctrl-C took items from a Python stream
- [2604](2604-a-snapshot-that-changed-a-rust-state.md) A snapshot changed a Rust game's state, or ended its session
- [2610](2610-a-poll-that-threw-for-ever.md) A program's own readers did not outlast its session's repair
- [2611](2611-a-refusal-with-no-ref.md) A WebSocket call with a bad field was refused with no `ref`
- [2614](2614-a-key-that-was-assigned-twice.md) Undoing missed a Python record that was a key
- [2615](2615-a-cached-total-of-constants.md) A cached total of constants gave two states
- [2616](2616-a-descriptor-that-hid-a-mixin.md) A watched field hid a mixin's attribute
- [2617](2617-setattr-under-another-name.md) `object.__setattr__` under another name was not undone
- [2618](2618-a-frozenset-minus-keys.md) A frozenset minus a union of stored keys has hash order
- [2619](2619-ctrl-c-froze-a-peer.md) Ctrl-C froze all calls of a Python peer
- [2620](2620-a-rehearsal-that-ended-at-a-clone.md) A Node.js migration that cloned could change a constant
- [2612](2612-a-misreading-that-filled-the-stack.md) A Rust game's trial of postcard overflowed the stack
- [2613](2613-a-misreading-that-swapped-two-purses.md) A Rust game's snapshot gave one player's gold to another
- [2940](2940-a-repair-that-counted-as-a-stop.md) Node's `peer.stopped` resolved at a repair
- [2941](2941-a-stop-during-a-repair.md) A Node.js peer that was stopped during a repair ran on
- [3081](3081-a-rehearsal-that-was-stricter.md) A migration's rehearsal was stricter than the migration
- [3082](3082-a-c-stream-that-passed-an-unanswered-call.md) In C, the stream went on past a showdown or a load that had no answer
- [3083](3083-a-die-of-a-given-up-history.md) In C#, a showdown kept the die of a history that was given up
- [3084](3084-calls-after-main.md) In C, a poll after `main` has returned is reported as a bug
- [3000](3000-a-rule-that-did-not-run-to-its-end.md) An async rule in C# was taken although it refused
- [3001](3001-a-bid-with-an-unset-string.md) A C# bid with an unset string became the fallback
- [3002](3002-two-fields-of-one-name.md) Two fields of a C# struct loaded as one
- [3003](3003-a-copy-by-class.md) A Python copy by class was no copy

### Clients and gateways

- [2200](2200-a-key-that-a-crash-lost.md) A browser's crash lost a new player's key
- [2201](2201-a-move-stored-after-its-call.md) A page stored a move only after its call
- [2202](2202-a-client-that-mixed-two-runs.md) An open client mixed two runs of events
- [2203](2203-a-place-that-topics-took-unchecked.md) A client of topics took a place unchecked
- [2204](2204-times-of-given-up-rounds.md) A client kept the time of given-up rounds
- [2205](2205-signing-for-rounds-to-come.md) After a recovery a live client could not publish
- [2206](2206-a-link-of-a-lost-run.md) A stored link locked a page out
- [2207](2207-a-game-that-ended-at-a-recovery.md) A page's game ended at a recovery
- [2208](2208-a-join-without-end.md) `join` could wait for good
- [2209](2209-a-retry-that-cut-the-chain.md) A retry let a later call overtake earlier ones
- [2210](2210-keys-that-everyone-forgot.md) A retry made a second event once many keys had been used
- [2211](2211-a-false-refusal.md) A stopped client refused the retry of a delivered event
- [2212](2212-young-calls.md) A young call ended with the oldest
- [2213](2213-a-retrys-place.md) A retry's receipt had another place
- [2214](2214-a-needless-gap.md) A client that had slept took a needless gap
- [2215](2215-a-third-gateway.md) A client tried no third gateway for a call
- [2216](2216-a-gateway-with-no-snapshot.md) A gateway with no game had no snapshot
- [2217](2217-chromiums-throttle.md) Chromium's throttle cut pages off for minutes
- [2218](2218-a-sandboxed-frame.md) A page in a sandboxed frame could not join
- [2219](2219-two-providers-of-tls.md) A Rust client panicked at `wss://` gateways
- [2220](2220-a-stranger-who-reconnects.md) A stranger who kept reconnecting starved a gateway's clients
- [2221](2221-pongs-outside-the-budget.md) A gateway's pongs were in no budget
- [2222](2222-a-gateway-without-ipv6.md) A page could not reach a gateway whose name also has IPv6
- [2223](2223-a-gateways-own-quarter.md) Clients took the quarter that a gateway keeps for its own game
- [2224](2224-a-gateway-that-is-only-behind.md) A gateway that was only behind ended a client
- [2225](2225-old-rounds-vouched-for-a-standby.md) Replayed rounds vouched for a standby of another run
- [2226](2226-an-old-event-answered-a-new-call.md) A replayed event answered a new call
- [2227](2227-an-old-recovery-moved-a-pin-back.md) An old recovery moved a later link's trustees back
- [2228](2228-a-long-pause-in-an-outage.md) A page kept a long pause for a host in an outage
- [2229](2229-a-restore-of-empty-rounds.md) A restore that loses only empty rounds stops a client's clock
- [2650](2650-a-link-led-into-a-fork.md) A client followed a fork from before its link
- [2651](2651-two-turns-through-two-recoveries.md) A move had two turns through two recoveries
- [2652](2652-a-backup-repeats-a-given-up-move.md) A restored outbox makes a given-up move again
- [2653](2653-a-snapshot-under-an-earlier-position.md) A client got a snapshot under an earlier position
- [2654](2654-a-burst-on-a-slow-line.md) A client on a slow line never got past a burst
- [2655](2655-a-restart-kept-a-lost-receipt.md) A client's restart kept the receipt of a lost event
- [2656](2656-five-dead-gateways.md) Five dead gateways filled Chromium's queue of handshakes
- [2660](2660-a-section-held-up-the-stream.md) The fetch of a section held up a page's stream
- [2661](2661-a-comparison-froze-the-game.md) A comparison froze a page's game
- [2662](2662-a-clients-own-place-was-refused.md) A client of topics refused its own places
- [2663](2663-a-stored-link-of-a-lost-run.md) A stored link of a lost run shut a page out
- [3080](3080-a-crash-brought-a-deleted-key-back.md) A browser's crash brought a deleted key back, and destroyed the new one
- [3085](3085-a-busy-tab-erased-a-move.md) A busy tab erased the stored move of another
- [3086](3086-a-page-waited-at-a-gateway-that-held.md) A page waited at a gateway that was cut off, although another was back
- [3100](3100-a-refusal-while-another-tabs-copy-was-out.md) A retry was refused while another tab's copy was out
- [3102](3102-a-join-that-was-given-up.md) A join ended with `given_up`, although nothing was read

### Recoveries and stored data

- [2300](2300-a-recovery-from-an-old-roll.md) A recovery from an old roll stopped a running world
- [2301](2301-a-recovery-did-not-wait-for-a-survivor.md) A recovery did not wait for a survivor's history
- [2302](2302-a-roll-call-never-ended.md) A roll call never ended when the lasting contacts were dead
- [2303](2303-open-writes-deleted-confirmed-snapshots.md) Snapshots that were being written at a stop deleted the confirmed ones
- [2304](2304-the-read-token-spoke-for-the-game.md) The read-only token spoke for the game
- [2305](2305-a-late-wrong-snapshot.md) A wrong snapshot that arrived late outlived its desync
- [2306](2306-a-polite-stop-removed-the-watermark.md) After a polite stop, a rollback went unnoticed
- [2307](2307-a-time-that-was-on-no-disk.md) A game was told a time that was on no disk
- [2308](2308-a-ban-dropped-as-empty-rounds.md) A daemon dropped a confirmed ban as empty rounds
- [2309](2309-one-position-had-two-places.md) A true place was called given up
- [2310](2310-a-log-that-had-lost-its-end.md) A log that was gone passed its check
- [2311](2311-suspend-succeeded-while-needed.md) `suspend` succeeded while a friend needed the seat
- [2312](2312-a-suspect-caught-up-for-ever.md) A suspect said `catching_up` for ever
- [2313](2313-a-follower-was-told-to-recover.md) The status advised a recovery where dropping a flag would do
- [2314](2314-a-banned-peer-ran-on.md) A banned peer ran on, and advised a recovery
- [2315](2315-doctor-passed-a-peer-that-could-not-start.md) `doctor` passed a peer that could not start
- [2316](2316-a-wrong-certificate-was-ignored.md) Another player's certificate in the folder was ignored
- [2317](2317-an-old-ticket-undid-the-lasting-contacts.md) An old ticket undid the sealed lasting contacts
- [2318](2318-a-ticket-hid-the-way-back.md) A guest with its usual ticket ignored `way-back`
- [2319](2319-refusals-passed-for-silence.md) A roll call took refusals for silence
- [2320](2320-a-repair-went-back-to-retired-contacts.md) A daemon that repaired itself went back to retired lasting contacts
- [2321](2321-a-repair-by-root.md) A repair by root locked the service out
- [2322](2322-a-snapshot-with-no-log.md) A snapshot that a repair had left with no log was never handed out
- [2323](2323-an-interrupted-repair-was-called-damage.md) `log verify` called an interrupted repair damage
- [2324](2324-an-abandoned-call-ended-a-desync.md) A call for a snapshot that nobody waited for ended a desync
- [2325](2325-a-record-that-does-not-decode.md) A record that did not decode had sound history set aside
- [2326](2326-a-roll-call-that-dialled-nobody.md) A roll call never dialled a survivor
- [2700](2700-a-survivor-that-the-folder-never-knew.md) A recovery gave up the events of a survivor that its folder never knew
- [2701](2701-a-retry-at-a-peer-that-started-in-an-outage.md) A retry doubled at a peer that started with no log in an outage
- [2702](2702-an-overruled-peer-blamed-its-reader.md) An overruled peer called a standing place given up
- [2710](2710-a-repair-left-no-way-in.md) A repair left a peer with no way in
- [2890](2890-a-recoverer-that-nobody-kept-calling.md) A recovery gave up the events of a survivor that had stopped calling it
- [3020](3020-a-banned-peers-false-refusal.md) A banned peer refused a recovery for a false reason
- [3021](3021-a-names-second-address.md) Only one address of a host name was dialled
- [3022](3022-a-place-past-a-backups-end.md) A reader past a restored backup's end was not told
- [3023](3023-a-run-as-root.md) One run as root leaves a folder that the service cannot open

### The ledger, trust and councils

- [2400](2400-one-guest-seals-a-made-up-state.md) One guest had a made-up state sealed
- [2401](2401-a-leaver-that-signs-no-handover.md) A lone seat left without signing a handover
- [2402](2402-an-objection-with-no-rival-proof.md) One former seat overruled an honest objection
- [2403](2403-a-lone-lasting-contact-taken-for-the-host.md) A lone lasting contact was taken for the host
- [2404](2404-a-tickets-checkpoint-that-nobody-checks.md) A ticket's checkpoint was never checked with the lasting contacts
- [2405](2405-a-ban-that-is-older-than-the-certificate.md) A confirmed ban did nothing
- [2406](2406-one-clock-moves-the-date.md) One wrong clock moved the date by a year
- [2407](2407-a-grace-that-ends-early.md) The day of grace ended early, or never began
- [2408](2408-a-ledger-that-cannot-be-read-back.md) A certified world with a topic could not read its checkpoints
- [2409](2409-expiry-by-a-replayed-date.md) A newcomer expired by a date that had been taken back
- [2410](2410-a-ban-in-hurried-rounds.md) A ban in hurried rounds could cut a seat off that was still needed
- [2411](2411-the-last-voter-expires.md) The world held when all voters expired together
- [2412](2412-a-host-that-never-renews.md) A host did not renew its own certificate
- [2413](2413-a-next-council-that-cannot-vote.md) Leaves, bans and settings handed the world to councils that could not vote
- [2414](2414-a-newcomer-that-raises-the-quorum.md) A newcomer with no seat raises the quorum
- [2415](2415-a-newcomer-that-stops-the-clock.md) A newcomer that heard nothing stopped the founder's clock
- [2416](2416-late-events-across-a-stop.md) A stop lost the count of late events
- [2417](2417-a-sleeper-that-asks-nobody.md) A member whose timer stood still in its sleep asked no lasting contact
- [2418](2418-no-shortcut-past-lasting-contacts.md) Lasting contacts have their minute, however they went
- [2419](2419-a-checkpoint-that-overflows.md) A false checkpoint could overflow, and lift a bound on memory
- [2420](2420-clients-certificates-and-the-date.md) A client's certificate never moved the date
- [2421](2421-knocks-after-a-start-in-an-outage.md) A world held long after its network was back
- [2422](2422-a-round-that-only-one-side-had-open.md) After a cut, a round that only one side had open delayed the world
- [2423](2423-handshakes-that-fill-a-slow-relay.md) Twenty friends behind a slow relay stalled at their start
- [2750](2750-five-stuck-seeds.md) Five stuck seeds
- [2751](2751-two-quit-while-the-third-is-deaf.md) Two quit while the third is deaf
- [2850](2850-a-bar-in-a-peers-own-log.md) A ban or an expiry in its own log kept a peer from starting
- [2851](2851-a-host-that-locked-itself-out.md) A host that had once run on a clock far ahead could not start on the right one
- [2852](2852-an-expiry-just-after-a-crash.md) An expiry just after a crash stops a small world
- [2853](2853-a-ban-through-a-follower.md) A ban through a follower stopped a world in which a voter had just crashed
- [2854](2854-a-public-name-with-a-port.md) A public name with a port spoiled a peer's tickets
- [2855](2855-a-trial-that-took-its-own-quorum.md) The ordeal's sessions took their own world's quorum
- [2856](2856-a-recovery-at-a-barred-peer.md) A recovery at a banned peer was confirmed, and seated nobody
- [2857](2857-a-load-during-a-repair.md) A snapshot that C# loaded during a repair was never answered
- [2858](2858-joins-through-several-sponsors.md) Newcomers with different sponsors can still stop a world that has dead voters
- [2859](2859-a-guest-keeps-its-seat.md) A guest that has recovered a world keeps its seat beside the named host
- [2920](2920-a-brief-hold-uses-up-a-sponsors-wait.md) A brief hold uses up a sponsor's wait
- [3040](3040-a-barred-voter-quits-with-its-seat.md) A barred voter quits with its seat

### The API, migration and keys

- [2500](2500-a-closed-output-counted-as-success.md) A closed output counted as success
- [2501](2501-a-commit-that-tail-never-repeated.md) A commit that `tail` never repeated
- [2502](2502-a-new-cursor-called-moved.md) A new cursor was called moved
- [2503](2503-a-late-commit-revived-a-cursor.md) A late commit revived a deleted cursor
- [2504](2504-a-topic-that-was-changed.md) A topic that was not UTF-8 was changed
- [2505](2505-readers-that-waited-with-their-buffers.md) Readers that waited with their buffers
- [2506](2506-pongs-that-nobody-read.md) Pongs that nobody read
- [2507](2507-showdowns-whose-callers-had-gone.md) Showdowns whose callers had gone
- [2508](2508-a-farewell-for-each-socket.md) Each WebSocket left a waiter behind
- [2509](2509-streams-cut-off-by-a-second-signal.md) A second signal cut the streams off
- [2510](2510-two-places-after-a-migration.md) Two places for the last position of a migration
- [2511](2511-players-that-never-left.md) Players that never left a migrated world
- [2512](2512-an-old-key-looked-up-as-never.md) A key of the old world was looked up as `never`
- [2513](2513-a-migration-of-a-given-up-history.md) A migration revived a given-up history
- [2514](2514-a-last-segment-that-was-dropped.md) A migration dropped a damaged last segment
- [2515](2515-a-migration-revived-a-cursor.md) A migration revived a given-up cursor
- [2516](2516-a-guest-as-the-founder.md) A guest's folder made a world that could not seal
- [2517](2517-a-draft-left-by-ctrl-c.md) Ctrl-C left the draft of a migration
- [2518](2518-keys-before-the-given-checkpoint.md) A peer that lost its log did not look for its keys
- [2519](2519-a-full-table-refused-numbered-keys.md) A full table refused numbered keys
- [2520](2520-a-refusal-after-a-repair.md) A key is refused after a repair, and a second recovery delivers it
- [2521](2521-calls-that-hung-among-starved-hubs.md) Calls hung among starved hubs
- [2522](2522-a-declaration-that-outlasts-a-games-start.md) Guests keep their say after a game starts at a declared seat
- [2523](2523-two-bans-of-the-last-two-voters.md) A refused ban of one of the last two voters takes effect
- [2524](2524-a-ban-that-other-logins-outdate.md) Other players' logins have a right ban refused
- [2525](2525-a-recovery-that-needs-a-named-voter.md) A world that names its voters needs one's identity to recover
- [2526](2526-roots-of-another-founding.md) `roots` took a ticket of another founding
- [2527](2527-many-words-after-a-ticket.md) A ticket with over 100 words after it was called cut short
- [2528](2528-no-link-over-a-slow-path.md) No link opens where a round trip takes over about 2.25 s
- [3101](3101-a-place-from-a-closed-log.md) A peer that was stopping gave a place with no checksum
- [4000](4000-locks-and-links.md) A second machine on a share was not refused, and a rename replaced a link
- [4001](4001-a-bans-last-round.md) The round that seals a ban is its last
- [4002](4002-what-old-and-damaged-logs-need.md) A spare checkpoint, segments with no link, and worlds that were migrated early
- [4003](4003-no-vote-against-a-proof.md) A seat never votes against a proof that it has seen, and three other answers that are now safe
- [4004](4004-nothing-small-waits-for-bulk.md) A paused terminal, a newcomer's own requests and a stalled spectator each stopped what mattered more
- [4005](4005-a-retry-and-a-leave-that-never-ended.md) A retry got 504 for ever after a lost log, and a leave ended as too old
- [4006](4006-two-defaults-that-trusted-strangers.md) A new world must say who votes, and a file from before the founding needs more than one contact
- [4100](4100-a-pages-moves-in-indexeddb.md) A page's key and moves are in IndexedDB alone. It closes 2022, 3080 and 3085
- [4101](4101-no-reader-passes-a-lost-gap.md) The read after a `lost` gap fails
- [4102](4102-a-time-in-the-place.md) A place holds the time that its reader was told. It closes 2307 and 2650, and settles 1024
- [4103](4103-late-retries-and-commits.md) A late retry makes no second event, and a commit names its generation

## Recent entries

These are decisions, measurements and bugs, and they hold unless a later one says otherwise. A new entry gets a line at the end.

- [4200](4200-a-storm-that-outlasted-its-cause.md) A late certificate started a storm that outlasted its cause
- [4201](4201-a-truer-yardstick.md) Stage timings, two faults of the simulator, hubs in the gate, and a fit to a machine of 32 cores
- [4202](4202-keeping-a-starved-peer-level.md) Keeping a starved peer level, and why abstaining is live
- [4203](4203-what-only-this-peer-can-send.md) What only this peer can send goes first, and the cures that were rejected
- [4800](4800-a-model-of-the-rules.md) The ordeal plays the stream on a model of the rules, and what that found
- [4850](4850-a-share-with-no-locks.md) On a share with no locks, a writer holds a claim
- [4851](4851-places-gaps-and-early-files.md) What was left at the edges of places, gaps, pages and early files
- [4910](4910-trying-to-split-a-module.md) Trying to split a world that has a module: one hash for a position, put-off moves over HTTP, and a checked cache
- [4950](4950-faults-at-the-screen.md) Entries that no rule could use, and other faults that real programs met at the screen
- [5000](5000-the-rules-of-one-vote.md) The rules of one vote: nine tenths back a set, a quorum holds it, and sums of dissent release a seat
- [5001](5001-racing-the-two-votes.md) Racing a fast proof against the two votes, and what coded pieces would add
- [5100](5100-a-start-that-never-ended.md) A start that never ended: a storm of votes and one of hellos
- [5101](5101-which-rescues-pay.md) Which rescues of a vote pay, and why there is no single ladder yet
- [5200](5200-the-interval-follows-the-processor.md) The interval follows the wait for the processor, and a new load starts slowly
- [5201](5201-a-wave-of-joins.md) Sponsors pace a wave of joins by the crowd that they see
- [5202](5202-retries-after-a-hold.md) Letting retries after a hold wait was tried, and taken back
- [5300](5300-seats-near-the-top.md) Hubs introduce seats to parents near the top of the trees, and parcels leave at once
- [5301](5301-what-a-hub-spends.md) What a hub spends under one vote: fewer sums, and the jobs that were not split
- [5400](5400-rounds-that-end-early.md) Rounds that end early: small worlds answer in four paths, with no setting
- [5600](5600-leaping-to-a-snapshot.md) A peer leaps to the newest snapshot, and fetches its history afterwards
- [5601](5601-fetching-what-changed.md) A snapshot is rebuilt from an older one, and nothing drops a download
- [5602](5602-keys-are-written-once.md) A checkpoint leaves out the keys of the one before
- [5700](5700-cursors-of-other-histories.md) A cursor names its rules and its history, an outbox outlasts its first line, and a skipped field
- [5701](5701-a-rule-of-a-thousand-million-steps.md) A rule has a thousand million steps at the same rates, and no field outgrows the rules
- [5702](5702-a-slow-swarm-and-long-frames.md) A swarm's load began before its peers had their module, and what was tried for a rule's time and long frames
- [5703](5703-asking-history.md) Asking history: where a replay gets its events, its cursor, and the archive
- [5800](5800-attacking-one-vote.md) Attacking one vote: it stayed safe, and seats that hold many sets or an unfetchable one stalled it
- [5820](5820-leaps-under-faults.md) Leaps under faults: a backfill that gave up too soon, and fetched history that was dropped
- [5840](5840-early-ends-under-faults.md) Early ends under faults: snapshots that counted rounds, and two tricks of a liar
- [5900](5900-merging-five-changes-to-the-hot-path.md) Merging five changes to the hot path: what the fault tests found, and what passes by chance
- [5901](5901-a-new-hot-path-that-is-not-merged.md) Why the new hot path was first kept out of the tree, and what each of its five changes gained
- [6200](6200-a-thousand-real-peers-on-one-vote.md) A thousand real peers on one vote: starved hubs never resigned, and feeders could not
- [6201](6201-a-full-machine.md) A full machine: the race hurts only at the start of a load, and trials of probes and ticks
- [6202](6202-hellos-in-a-slow-world.md) Hellos in a slow world: a start that still fails now and then, and a longer lead
- [6400](6400-changing-the-named-voters.md) Changing the named voters: the old ones sit on until most of the new can vote
- [6401](6401-seeing-a-world.md) Seeing a world: an API inside a game, members asked on demand, and the difference of two states
- [6600](6600-a-shorter-manual.md) A shorter manual, and where its details went
- [6601](6601-benchmarks-of-many-commits.md) The benchmarks of the committee with aggregators, from many commits
- [6800](6800-one-audit.md) One audit: where the first one's trials and checks went
- [6300](6300-what-still-counted-rounds.md) What still counted rounds where it meant time, and what rightly does
- [6900](6900-landing-the-hot-path.md) Landing the new hot path: the round in which a clock waited, and early suggestions
- [6500](6500-random-numbers.md) Random numbers for rules: all but one of five dealers, with no joint key
- [6301](6301-the-slowest-calls-of-a-small-world.md) The slowest calls of a small world: two copies for every seat, collecting by turns, and the costs beside whole periods
- [6302](6302-terse-records.md) Terse records: a small world's rounds in half the bytes of log
- [6100](6100-a-log-knows-what-it-backed.md) A log is always right about the set that it backs, which restores a bound and lowers the fast quorum
- [6101](6101-what-one-vote-costs.md) What one vote costs: the race was not what slowed a full machine
- [6602](6602-no-import-cycles.md) No import cycles, and why three rate limiters stayed until 7600
- [7600](7600-one-limiter-and-folders-by-role.md) One rate limiter, and the hot path in folders by role
- [7601](7601-room-in-the-gate.md) Room in the gate: an allocator, a build that sixteen tests waited for, and the order of tests
- [7602](7602-fit-to-hand-over.md) Fit to hand over: what holds, and five systems side by side
- [6000](6000-two-shifts-of-hubs.md) Two shifts of hubs take the rounds in turn, and idle machines need no slow start
- [6001](6001-where-the-time-goes-among-10000.md) Where the time goes among 10,000 peers, beside its floor
- [6840](6840-a-second-reader-of-draws.md) A second reader of draws, and a game from the manual: clients' keys, lots in groups of three, and a lock that outlived its session
- [6820](6820-attacking-the-vote-and-the-named-voters.md) Attacking the last changes to the vote and the change of voters: a former host that signed no end of its council
- [6102](6102-a-suspect-applies-again.md) A suspect that is just back from a cut applies again
- [6901](6901-a-trace-of-pressure.md) A trace of pressure on the processor took a light publisher's whole share in a flood
- [6860](6860-three-stuck-seeds-and-a-second-reader.md) Three stuck seeds, and a second reader of small worlds: old causes, and collectors that lie
- [6002](6002-a-longer-lead-for-a-lagging-clock.md) A longer lead for a clock that keeps lagging, which is not merged
- [7000](7000-no-probation.md) Hubs race the two votes only after repeated misses, which was taken back, and a shorter wait for dead hubs that did harm
- [7001](7001-orphans-of-a-deep-tree.md) The orphans of a deep tree, at 5,000 events a second
- [7002](7002-half-a-second.md) Half a second: what was required, and what was measured
- [7100](7100-the-waits-of-a-healthy-round.md) The waits of a healthy round: busy publishers sign sooner on short paths, and one continent still misses 380 ms
- [7101](7101-rounds-of-half-a-period.md) Rounds of half a period in worlds with hubs, which are not merged
- [6801](6801-the-new-features-under-faults.md) The new features under faults: a member that never leapt, and a planted bug in one vote that was not caught
- [7500](7500-a-gap-that-is-not-final.md) A gap in skipped history is never final: searching again, and layers of fetched history
- [7501](7501-a-return-needs-no-window.md) A former member publishes as soon as its return is sealed, and what the fence protects
- [7502](7502-other-wrong-answers.md) A naming that was never sealed, and three wrong answers that stay
- [7503](7503-a-live-world.md) A live world: what was required, and what was measured
- [7801](7801-what-had-never-been-tried.md) Five things that had never been tried: one liar splits a world while a voter is replaced
- [7300](7300-a-lone-voter-in-one-round-trip.md) A lone voter's guests sign a parcel for eight rounds, and wait one round trip
- [7301](7301-small-worlds-what-was-required.md) Small worlds: what was required, and what was measured
- [7400](7400-topics-share-the-world.md) Topics share every rate and burst of rules and draws, and each event brings its own steps
- [7401](7401-the-first-lottery.md) The first lottery of dealers can still be fixed, and why no cure was built
- [7402](7402-rules-frames-and-a-modules-first-copy.md) A rule's time, the causes of long frames, a page's worst move, and why a module's first copy is slow
- [7403](7403-rules-what-was-required.md) Rules in a module: what was required, and what was measured
- [7700](7700-a-handover-keeps-its-tolerance.md) Old voters sit on until the new ones bear as many liars
- [7800](7800-a-second-reader-and-planted-bugs.md) A second reader of changed tests, and the planted bugs on the new hot path
- [7820](7820-a-second-reader-of-tenders-and-returns.md) A second reader of tenders, returns and gaps: a join that looked like a return
- [7200](7200-calls-behind-the-cores-lock.md) Calls that waited behind a request for the status, at a starved peer
- [7201](7201-starved-peers-and-their-leads.md) A starved publisher signs first, and the world skips rounds for a starved sixth
- [7202](7202-a-thousand-real-peers-at-the-end.md) A thousand real peers with no miss, and a regression that the loss of a third found
- [7203](7203-no-cliff.md) No cliff: what was required, and what was measured
- [7701](7701-two-changes-that-failed-fault-tests.md) Signing first waits for twelve rounds, and hubs have their probation again
- [7802](7802-the-last-outside-check.md) The last outside check: nothing lost, and newcomers that liars stop
- [8000](8000-rules-that-changed-under-one-number.md) Shared rules changed under a released version number
- [8001](8001-pinning-the-last-release.md) The gate pins what the last release computed
- [8002](8002-a-late-tender-had-no-gap.md) A late tender had no gap, and a guest never gave up on tenders
- [8003](8003-a-returned-friend-could-not-take-over.md) A friend who had just come back could not take over
- [8004](8004-answers-ahead-of-the-log.md) A status and a ban's answer were ahead of the log
- [8005](8005-an-epoch-two-terms-too-long.md) One early end made a sampled council sit two terms longer
- [8100](8100-abi-2-and-ledger-4.md) The game layer's rules go by the module's ABI
- [8101](8101-what-a-patch-loses.md) One check of what a patch loses
- [8102](8102-a-migration-that-fills-nothing.md) A migration that returned its state emptied the game
- [8103](8103-an-array-that-becomes-a-table.md) A migration found an object in place of its array
- [8104](8104-a-deleted-field-came-back.md) Any patch brought back a deleted field
- [8105](8105-inner-fields-in-rust.md) A patch in Rust dropped the fields of inner structs and rows
- [8106](8106-a-state-that-no-rule-can-load.md) A patch left a state that no rule could load
- [8107](8107-fewer-steps-lost-timers.md) Rebuilt rules had fewer steps, and lost a timer
- [8108](8108-a-field-hid-a-getter.md) A kept field hid a patch's getter
- [8109](8109-a-skipped-migration.md) A changed migration was skipped without a word
- [8110](8110-the-owners-key-was-sent.md) `game activate` sent the owner's secret key
- [8111](8111-a-patch-in-some-topics.md) A patch was reported as taken although a topic had refused it
- [8112](8112-control-codes-in-errors.md) An error printed a player's control codes
- [8200](8200-a-line-break-forges-news.md) A line break in a move forges news
- [8201](8201-a-forgotten-outcome-claims-a-turn.md) A forgotten outcome claims a turn
- [8202](8202-a-replay-without-timestamps.md) A replay loses the draws of joins
- [8203](8203-a-replay-deletes-rows-that-exist.md) A replay deletes rows that still exist
- [8204](8204-resumed-news-omits-a-change.md) Resumed news omits a change
- [8205](8205-a-move-in-another-topic.md) A program's API moves in another topic than it shows
- [8206](8206-a-row-with-an-empty-name.md) The path of a row with an empty name gives its table
- [8207](8207-a-first-move-on-a-new-device.md) A stored move on a new device is never sent
- [8208](8208-a-bid-that-is-put-off.md) A sealed bid that is put off is lost
- [8209](8209-outcomes-lost-to-an-exception.md) A game that throws loses its outcomes
- [8210](8210-a-busy-page-forgets-outcomes.md) A page that keeps moving forgets its outcomes
- [8211](8211-a-refused-move-is-applied.md) A move that fails as `Refused` is applied
- [8212](8212-the-first-topics-two-outboxes.md) A move overtakes earlier ones in the first topic
- [8213](8213-settled-before-its-turn.md) An outcome names a position before its move
- [8214](8214-a-daemon-takes-a-programs-outcomes.md) A daemon takes a program's outcomes
- [8215](8215-csharp-spreads-an-array.md) C# takes the brackets off an array
- [8216](8216-a-table-that-is-taken-early.md) A table that is taken early stays empty
- [8217](8217-a-late-retry-makes-a-second-event.md) A late retry makes a second event
- [8218](8218-one-name-hides-the-state.md) One name hides other parts of the state
- [8219](8219-an-old-bid-after-a-recovery.md) After a recovery, an old bid replaces a new one
- [8220](8220-moves-lost-with-no-pagehide.md) A busy page loses its last moves at a link
- [8221](8221-numbers-in-godot-and-mono.md) Godot and Mono change a game's numbers
- [8222](8222-rules-of-version-zero.md) Rules of version 0 look as if they had not loaded
- [8223](8223-a-pages-retry-after-a-restored-host.md) A page's late retry doubles after its host was restored
- [8224](8224-a-replay-needs-the-lost-module.md) A replay from a rescue's base needs the lost module
- [8300](8300-a-programs-snapshot-in-a-modules-world.md) A program's own snapshot stopped every game of a world with a module
- [8301](8301-damage-that-deleted-sound-history.md) One damaged byte deleted sound history, which was never fetched again
- [8302](8302-an-archive-that-leapt.md) An archive that returned in time leapt, and lost events
- [8303](8303-a-stretch-with-no-end.md) A peer had every event of a stretch, and could pass on none
- [8304](8304-an-archive-that-stopped-reading.md) An archive stopped at a read error, and missed the modules of late history
- [8305](8305-folders-whose-names-were-not-synced.md) A power cut could take `log/past`
- [8306](8306-a-backup-of-a-running-host.md) A backup of a running host restored to a game that never loaded
- [8307](8307-a-restore-that-the-manual-got-wrong.md) A lone host's backup, restored as the manual said, stayed halted
- [8308](8308-a-host-that-left-with-the-only-state.md) A host that quit took the only state with it
- [8309](8309-history-dropped-under-its-reader.md) Fetched history was dropped before its reader had read it
- [8310](8310-a-reader-in-a-halted-world.md) In a halted world, a reader of skipped history got neither events nor a gap
- [8311](8311-a-program-that-trimmed-an-archive.md) A program that opened an archive's directory dropped its history
- [8312](8312-a-check-that-passed-over-fetched-history.md) `log verify` passed damaged history
- [8313](8313-hold-did-not-keep-the-log.md) An exporter's `hold` did not keep the log
- [8314](8314-two-searches-that-starved-each-other.md) Two searches for history at once got nothing
- [8315](8315-history-behind-1024-checkpoints.md) One missing checkpoint hid all history before the last 1,024
- [8316](8316-a-shortcut-to-a-snapshot-that-nobody-had.md) A game took a shortcut to a snapshot that nobody had
- [8400](8400-rules-in-another-floating-point-mode.md) Rules ran in the program's floating-point mode
- [8401](8401-frames-wider-than-their-slots.md) One deep move stopped a game in Rust for good
- [8402](8402-rules-without-signals.md) A failing move killed a program that had a crash reporter
- [8403](8403-sigpipe-in-a-c-program.md) A client that hung up killed a game in C
- [8404](8404-rules-on-a-small-stack.md) A prediction overran its thread's stack
- [8405](8405-a-fork-during-a-compilation.md) A process that was forked during a compilation never ran rules
- [8406](8406-native-signal-handlers-in-python.md) A Python session removed the signal handlers of native code
- [8407](8407-a-cache-that-others-can-write.md) The cache of compiled code trusted whoever could write it
- [8408](8408-the-same-files-built-by-another-release.md) The tutorial's host could not start after an update
- [8409](8409-a-module-written-at-each-start.md) On a full disk, a host that passed its game could not lower its retention
- [8410](8410-three-builders.md) Python's `build_game` overwrote a source
- [8411](8411-an-error-in-an-async-helper.md) An error in an `async` helper was lost
- [8412](8412-an-enums-reverse-entries.md) A string enum's member got another member's name
- [8413](8413-namespaces-built-wrongly.md) A namespace's variable was built into two
- [8414](8414-a-move-with-a-hooks-name.md) A move named `left` also ran when its player quit
- [8415](8415-initial-values-computed-twice.md) The fields' initial values were computed twice
- [8416](8416-helpers-in-a-front-end.md) Helper methods that worked in a rule threw in a front end
- [8417](8417-a-getter-in-the-state.md) A getter in a stored object became a constant
- [8418](8418-smaller-faults-of-the-builder.md) Smaller faults of the builder
- [8419](8419-generated-rules-against-node.md) Generated rules against TypeScript's compiler and Node.js
- [8420](8420-spectators-and-the-reserve.md) Spectators took the memory that is reserved for the game
- [8421](8421-an-account-named-like-a-key.md) An account that was named like a key moved as that player
- [8422](8422-pings-silenced-heartbeats.md) A WebSocket that sent pings got no heartbeats
- [8423](8423-polls-after-main.md) In C, a poll after `main` now works
- [8424](8424-smaller-slips-of-the-tools.md) Smaller slips of the tools
- [8500](8500-a-rescue-threw-the-stored-game-away.md) A rescue at a server threw the stored game away
- [8501](8501-a-daemon-opened-at-an-old-snapshot.md) A restarted daemon opened at an old snapshot
- [8502](8502-a-restart-missed-its-reveal.md) A restarted peer missed its reveal
- [8503](8503-a-rescue-dropped-settled-moves.md) A rescue dropped settled moves
- [8504](8504-a-rescue-repeated-a-move.md) A rescue applied one move over HTTP several times
- [8505](8505-a-wait-for-a-replaced-module.md) A returning player waited for a module that had been replaced
- [8506](8506-a-full-state-could-not-be-emptied.md) A full state refused the rules that would empty it
- [8507](8507-a-showdown-among-many-topics.md) Among many topics, a showdown could not close
- [8508](8508-a-page-missed-desyncs-after-a-rescue.md) A page that a rescue had cured missed every later desync
- [8509](8509-a-page-never-got-past-the-upgrade.md) A page of any topic but the first never got past an upgrade
- [8510](8510-caught-up-was-a-bare-position.md) "Caught up" was a bare position
- [8511](8511-a-page-that-waited-for-a-module.md) A page that waited for a module gave two false answers
- [8512](8512-a-rescue-and-two-devices.md) A rescue doubled or dropped the moves of a key with two devices
- [8600](8600-a-recovery-names-its-time.md) A recovery names its time
- [8601](8601-timers-that-missed-a-recovery.md) Timers missed a recovery
- [8602](8602-the-owners-discarded-words.md) Any player could publish the owner's discarded words again
- [8700](8700-four-ways-to-halt-a-world.md) Four ways to halt a world, which stay open
- [8701](8701-wrong-answers-that-stay-open.md) Wrong answers that stay open
- [8702](8702-games-and-clients-that-wait-for-good.md) Games and clients that wait for good, which stay open
- [8703](8703-a-game-at-its-limits.md) What stays open in a game at its limits
- [8704](8704-sentences-that-were-false.md) Two false sentences, and an example that crashed
- [8705](8705-benchmarks-and-their-commits.md) The benchmarks, with their commits
- [8006](8006-what-new-lots-showed.md) What the lots of ledger version 4 showed
- [8603](8603-an-exporter-told-replaced-outcomes.md) An exporter told outcomes that a rescue had replaced
- [8513](8513-a-first-module-beside-old-peers.md) A world's first module could be activated beside peers that cannot run it
- [8514](8514-outcomes-from-before-the-update.md) After the update, a repeated move had no outcome
- [8515](8515-an-upgraded-game-took-no-patch.md) An upgraded game took no patch until every player had restarted
- [8520](8520-what-rebuilt-rules-cost.md) What rules that are built again cost, and what stays open
- [8521](8521-a-delay-hid-a-missing-seat.md) A delay hid a missing seat from four tests
- [8800](8800-a-renamed-closing-rule.md) A patch renamed a showdown's closing rule, and the deposits were lost
- [8801](8801-an-acceptance-covered-unnamed-losses.md) Accepting the loss that a refusal named accepted others too
- [8802](8802-slips-that-passed-the-trial.md) Ordinary slips of a migration passed the trial
- [8803](8803-what-the-trial-still-misses.md) What the trial still gets wrong
- [8804](8804-a-test-miscounted-the-outboxs-syncs.md) A test miscounted the outbox's syncs
- [9000](9000-slack-for-a-new-load.md) Slack for a new load
- [9001](9001-admitting-what-a-slow-world-carries.md) Admitting what a slow world carries
- [9002](9002-drafts-that-wait-for-silent-hubs.md) Drafts that wait for silent hubs
- [9003](9003-one-vote-in-a-crowded-world.md) One vote in a crowded world
- [9004](9004-three-seeded-runs-of-version-4.md) Three seeded runs of version 4
- [9100](9100-a-starved-peer-is-a-leaf.md) A peer that is far slower than the others does nothing for them
- [9101](9101-proofs-in-one-pairing.md) Several proofs in one pairing, and nothing checked twice
- [9102](9102-what-comes-beyond-the-window.md) What a parent pushes beyond the window
- [9103](9103-a-warning-that-was-never-withdrawn.md) A warning that was never withdrawn
- [9200](9200-what-a-peer-does-in-a-second.md) What a peer does in a second, beside the least that it could
- [9201](9201-fewer-ticks-and-fuller-copies.md) Ticks that only glance, and fuller copies for the feeders: built and not used
- [9202](9202-heartbeats-in-a-busy-world.md) Heartbeats in a busy world
- [9300](9300-bundles-between-machines.md) The swarm's tunnel carries bundles
- [9301](9301-a-peers-time-outside-the-core.md) A peer's time outside the core
- [9302](9302-a-turn-took-only-128-calls.md) A turn took only 128 calls
- [9400](9400-values-that-a-migration-ignores.md) The trial passed values and keys that a migration ignored
- [9401](9401-a-skipped-migration-in-rust.md) A changed migration was still skipped in Rust, and after ABI 1
- [9402](9402-a-value-like-pythons-tag.md) The upgrade took a player's value for one of Python's tags
- [9403](9403-a-returning-player-heard-a-replaced-outcome.md) A returning player heard an outcome that a rescue had replaced
- [9404](9404-two-faults-of-an-exporter-at-a-rescue.md) Two faults of an exporter at a rescue
- [9405](9405-a-half-replaced-log.md) The state went back after a restart with half of a new log
- [9406](9406-the-order-of-two-outboxes.md) Moves under the first topic's two names, and unsent moves at closing
- [9407](9407-a-retry-before-its-own-round.md) A client's retry came before the round that was saved with its key
- [9408](9408-three-wrong-answers.md) A denied key, a false `ready` and a refused page
- [9409](9409-a-namespaces-replaced-constant.md) A namespace did not see its constant replaced
- [9410](9410-one-key-in-timers-and-news.md) One key failed timers and news, and blinded the trial
- [9411](9411-the-outcome-that-a-program-fails-at.md) The outcome that a program fails at
- [9412](9412-what-stays-open-in-games.md) Faults of games that stay open, and why
- [9413](9413-a-migration-that-no-checkpoint-shows.md) `never` of an old key, where no checkpoint shows the migration
- [9500](9500-a-leaver-asks-who-has-its-state.md) A leaver asks who has its state
- [9501](9501-a-header-that-was-written-again.md) A header that was written again could tear
- [9502](9502-a-barred-peers-open-calls.md) A barred peer's open calls said `shut_down`
- [9503](9503-false-words-to-an-operator.md) Four false words to an operator
- [9504](9504-a-hosts-renewal-stopped-its-game.md) A host's renewal stopped its game
- [9505](9505-whether-a-world-has-a-module.md) Whether a world has a module was guessed from files
- [9506](9506-a-game-waited-beside-its-events.md) A game waited for a snapshot although its peer had every event
- [9507](9507-a-holder-that-was-not-asked.md) A reader was told `lost` although a member had the events
- [9508](9508-a-late-write-on-a-share.md) A paused peer's last write damaged its successor's log
- [9509](9509-the-service-takes-its-files-back.md) The service takes back the files of a run as root
- [9510](9510-a-client-at-its-gateways-hole.md) A client never got across a hole in its gateway's log
- [9511](9511-a-replay-at-a-skipped-module.md) A replay failed at a module that its peer had skipped
- [9512](9512-no-draw-after-a-recovery.md) No draw happened after a recovery at a guest
- [9513](9513-a-spread-that-asked-nobody.md) A module counted as spread although nobody had been asked
- [9514](9514-late-parcels-that-nobody-counted.md) Late parcels that nobody counted
- [9515](9515-a-logger-that-blocks.md) A `log` logger could freeze a peer
- [9516](9516-a-survivor-remembers-more.md) A survivor remembers more of those who left
- [9517](9517-waits-of-history-that-stay.md) What stays open in the log and its snapshots
- [9600](9600-bans-count-in-their-own-history.md) A discarded ban came back, and a banned key kept its account
- [9601](9601-a-printed-ban-outlasts-more-logins.md) A printed ban outlasts 4,096 logins
- [9602](9602-a-patch-passed-off-as-a-first-module.md) A patch could be passed off as a world's first module
- [9603](9603-a-handover-bears-both-lists-liars.md) A handover bears the liars of both lists
- [9604](9604-a-second-lot-for-the-first-dealers.md) The first list of dealers only signs a lot
- [9605](9605-a-hypervisor-tells-of-a-restore.md) A hypervisor can tell a peer that it was restored
- [9606](9606-a-names-untried-address.md) A name's untried address, and a checkpoint's limits
- [9607](9607-what-no-design-cures.md) Holes that no design closes, and those that were left
- [9608](9608-a-pages-key-could-be-evicted.md) A page's only key could be evicted with no word
- [9609](9609-a-lone-voter-signs-before-it-is-replaced.md) A lone voter signs its end before anyone succeeds it
- [9700](9700-ten-thousand-real-peers-again.md) Ten thousand real peers again
- [9701](9701-a-server-that-had-a-copy.md) A test whose server already had the snapshot
