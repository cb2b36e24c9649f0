# 5601. A snapshot is rebuilt from an older one, and nothing drops a download

**The problem.** A player who had missed a hundredth of a state of 20 MB fetched all of it. One longer value shifts every later piece of 64 KiB, and 2,000 scattered changes touch every piece in any case.

| Option | Verdict |
|---|---|
| Seal the Merkle tree's root, and fetch the nodes that differ | Rejected, unbuilt. Every server would hold old trees in memory, which a gateway with no game cannot. It takes a round trip for each few levels, changes what is sealed, and does nothing for a game with its own snapshots |
| Seal an outline of small chunks that the content chooses | Rejected, unbuilt. Stored snapshots would have other hashes, and every newcomer would fetch an outline of 1.3 MB |
| Keep the sealed outline, and rebuild each piece from unproved lists of chunks | Chosen. Nothing stored or sealed changes, and members, clients and pages share one type. A lie has a piece fetched whole |

Nobody is blamed for a rebuilt piece that fails, since its sketch and its patch may be from different servers. Chunks of 512 bytes are a computed choice: sketches take 1.6% and the edges of pieces about as much, where 1 KiB would halve the first and double the cost of each change.
On real daemons, a player who had missed nine million events and changes to 2,000 of 200,000 plots received 6.6 MB in all, with the rounds that it replayed. A newcomer received 28.6.

**A wrong guess.** A sketch was first charged against the asker's rate limit by what the server reads for it. A quiet world allows 100 kB/s, so the download took 4 s, longer than the whole snapshot does. The cutting now runs off the peer's thread, and costs two plain requests.

## Three things dropped a download

Each was seen on real daemons.

| What | Cure |
|---|---|
| A gateway with no game replaced its only copy while a page fetched it. The page was sent 28 MiB for a snapshot of 8 | A replaced file stays open for 30 s after its last read, four at most |
| A member's own gateway asked for the newest snapshot, which discarded 18 of the 20 MiB that its game had | The gateway asks for any later than its own, and two downloads are kept. One that its holders drop is built on |
| The log dropped the events after the snapshot that was coming, three times in a row | The core names that position, and the log keeps what follows until a minute after the last piece |

The scripts of the last two now pass. The first was tested only in the store.
