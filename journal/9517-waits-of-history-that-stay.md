# 9517. What stays open in the log and its snapshots

Each cure was weighed on paper against today's code. None was built.

| The issue | The cure that was weighed | Why not |
|---|---|---|
| A newcomer trusts a false state that too many modified games have agreed on ([4402](4402-rescues-and-desyncs.md)) | Compute it from the snapshot before, if a peer reports a desync | The same games can agree on two in a row, and the newcomer is as wrong. Only a replay from the founding tells, which logs do not keep. And one liar's report would then cost every newcomer a replay |
| A peer with only empty rounds past a recovery waits for a repair ([1863](1863-what-else-was-stuck.md)) | Repair unasked, since bookmarks hold their time | A program that saves bare positions may have had a wake-up in those rounds, and would then get an earlier event with no word. That trades a wait for a wrong answer |
| A trickle of events with no snapshot fills the disk ([706](706-snapshots-retention-and-a-second-loss.md)) | Refuse events before it is full | What grows is the empty rounds, by about 30 MB a day, and no refusal stops those. One proof for each run of them takes segments that are rewritten and a new request |
| A burst takes a small log above twice its retention ([960](960-a-burst-that-outgrows-the-retention.md)) | Refuse a retention that cannot hold two full stretches | Worlds that never come near their capacity would stop starting. The manual's bound includes the burst |
| The newest snapshot is older than every log ([706](706-snapshots-retention-and-a-second-loss.md)) | An item in the stream that asks for one | Sessions already keep their log. Any other program would have to be written for it, and could as well take snapshots |
| A request with the full token ends `--no-game` | Let only a stored snapshot end it | Guests could overrule a game that is starting there, as [2522](2522-a-declaration-that-outlasts-a-games-start.md) found on real daemons |
