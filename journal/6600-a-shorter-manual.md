# 6600. A shorter manual

**The problem.** At `41acd9d8` the manual had 75,576 words in 24 pages, by `wc -w`. It used the code's private words, with a glossary of over 120 terms, and many sentences were so clipped that they needed the source to decode. A game's author had no single path through it.

| Option | Verdict |
|---|---|
| Merge pages and tighten sentences | This had taken 30 pages to 24, while new features kept the words above 73,000. Tightening is also what made the riddles |
| Move the formats and the lab's pages out of `docs` | It would have met the limit without making anything easier to read. Both stay |
| Rewrite for a stranger, and move the internals to the entries that own them | Chosen |

**What changed.** The manual has 20 pages. The tutorial, `rules.md` and `live-game.md` are all that an author needs, in about 3,300 words. Prose uses the field's words, and the glossary gives the code's name for each. `proof.md` and `wire.md` are read beside the code, and keep more of its names.

**Where the details went.** Each passage that was cut and still holds is now a last section of its entry, word for word.

| Subject | Entries |
|---|---|
| Trust, trustees and snapshots | [1260](1260-trustees-and-handovers.md), [103](103-sealed-snapshots.md), [96](96-retention.md), [5600](5600-leaping-to-a-snapshot.md) |
| Connections and relays | [107](107-knocks-and-witnesses.md), [108](108-no-hidden-server.md) |
| Cheaters, evictions and the math | [109](109-one-member-against-all.md), [104](104-counting-the-evicted.md), [1103](1103-earlier-releases-and-a-beacon.md) |
| Calls, bookmarks and the API | [86](86-publishing.md), [94](94-keys.md), [1024](1024-one-opaque-place.md), [1042](1042-readers-and-memory.md) |
| Clients and allowances | [1340](1340-clients-and-gateways.md), [1360](1360-events-of-clients.md), [1361](1361-signed-heads.md), [4401](4401-allowances.md) |
| Files, recoveries and bans | [95](95-copied-folders.md), [97](97-recovery.md), [1282](1282-settings-and-bans.md) |
| The lab | [50](50-checker.md), [55](55-simulator.md), [56](56-fuzzing.md), [84](84-below-quic.md) |
| Benchmarks | [6601](6601-benchmarks-of-many-commits.md) |

**The known issues** were a table of five columns, whose cells were fragments. Each of the 127 rows is now a line of whole sentences, with the same kind and the same links.

**The presets** of `live-game.md` were run with real daemons on loopback, through a move, a patch, a replay and a ban. That showed one false claim of the old manual: `murmuration run` has no `--game` with which to give a lost module back.
