# 9412. Faults of games that stay open, and why

| Fault | Why it stays |
|---|---|
| A timer whose rule fails is lost | It has had its turn, as a failed move has, and news tells of it. To run it again after a patch would run it at another time and on another state, and any player who can make a timer fail could fill every snapshot with them. The trial refuses a patch that would fail one |
| A rescue from the founding or from ABI 1 refuses or repeats plain moves ([8503](8503-a-rescue-dropped-settled-moves.md), [8504](8504-a-rescue-repeated-a-move.md)) | An unmarked second try has the same bytes as a second move. Only the old rules can tell them apart, and a rescue is for when those cannot run. So any rule is wrong for one of the two logs. At the founding, only the lost module would show that its daemons marked their tries |
| A move stays `unknown` if its daemon dies and then skips to a snapshot ([8201](8201-a-forgotten-outcome-claims-a-turn.md)) | That answer is true. The snapshot has no outcomes of plain moves, so another would take a replay of what the peer has skipped. We did not build that |
| Servers with no game move a stored game past ledger version 2 ([8500](8500-a-rescue-threw-the-stored-game-away.md)) | Such a server need not hold the snapshot that shows a stored game. Judging by the first bytes of events would hold back any world whose players send those. A rescue still gives each later move its turn. We built no cure |
| A host that builds at each start is refused ([8520](8520-what-rebuilt-rules-cost.md)) | The earlier build was wrong in those cases, so the two modules can differ in meaning. To start would hide that the mended rules are not the world's |
| A page's client ends when it runs out of memory ([4601](4601-a-screens-view-and-a-pages-engine.md)) | It ends with an error and keeps its outbox. A new instance would load the same state into the same memory, so we built no restart |
