# One engine, on a module

**The problem.** The layer had two engines, for members and for clients, and a `Host` for each language. All ran on the game's own thread. A snapshot stopped that for up to 341 ms with 100,000 entries, and for 3 to 15 s with 67 MiB. An exporter of `told` news lost 101 of 710 rows at a crash and 41 at a clean close, since its session restarted from a snapshot that was ahead of the news that it had handled.

**The design.** A `Game` is a pure function of the stream, and its record and state are trees whose copies share nodes. One `Engine` with no I/O drives it through a `Link`, and leaves batches of news and pointers for a `Screen`. The tests give it a third link, a made-up world that they can cut, trim and rewrite.

| Question | Options | Why |
|---|---|---|
| Where does the record live? | Native maps, encoded at each snapshot; **a second tree** | The maps' pause grows with the players. A showdown has an entry for each stake, so an event costs the same however many have bid |
| Where does prediction run? | All on the screen; all on the engine's thread; **both** | 600 unsettled moves of 40 µs do not fit a frame, and a move must show within its call. So the engine predicts for each batch, and the screen adds only the newest moves |
| When does the screen get a view? | For each batch; **for each step, in Rust** | `next()` promises the state as it was just after that news. A shell has only `update`, and gets one for each batch |
| How is a topic's page compared? | A second copy that runs every rule again; **a pointer every 128 events** | It costs at most 128 rules for each comparison, and checks the player's own state and not a copy |
| How is no news lost? | A cursor file of the session's own; **store no snapshot past handled news** | A restart begins at the newest snapshot, so that is the cursor, with no write of its own. A program that takes no news holds back its own peer's snapshots, as it always has |
| What names a piece of news? | A place and an index; **a count, its position and a checksum of all news** | Timers' news has no place, and a rescue changes news without changing the stream. The count is in the record, so a snapshot tells at once whether it is too late |

**A wrong guess.** A failure's words were to be stored with the move's turn. Engines word a trap differently, so only "the rules failed on this move" is stored, and each peer adds its own words to the news.

**Editions are gone.** A module's game has one format, and the first edition is only read, when a stored game comes across. No game plays on in it, so a cheater's mark (journal 2010) means nothing.

**A showdown that is open at a recovery** ends with no result, since the rounds that were given up may have had its keys. The game knows a recovery by the history of an event's position, which is the same at every peer.

**Figures.** On a machine with a load of about 100 on 32 cores, a real lone host made 2,000 moves a second on 100,000 entries, in Rust. In three runs the screen's thread took 26 to 36 µs a move, and its longest frames were 7, 11 and 15 ms. The engine's thread took 65 µs a move in the one run that measured it, with the stream and the outbox. A third of that was the allocator, mostly for copied paths. It was not measured on a quiet machine.

**Tests.** `under_any_faults_peers_agree_moves_have_one_turn_and_an_exporter_gets_each_news_once_or_an_error` runs 24 seeds, and 400 have passed. `an_exporter_that_stops_while_it_catches_up_loses_no_news_and_with_a_cursor_repeats_none` uses real members.
