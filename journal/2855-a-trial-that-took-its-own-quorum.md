# 2855. The ordeal's sessions took their own world's quorum

**Found by** the model that ran the ordeal's `sessions` with seed 2001, on real processes and busy cores.

**How it showed.** The world of eight held for good, which broke P30 and P63.

**Cause.** The trial went beyond [the guarantees](../docs/guarantees.md#when-the-world-halts). Four seats had been restored from backups during one outage, so the world needed all eight until those were past their fences. A game that had finished then stopped without leaving, and never returned. The status named that seat.

**Fix.** A game still vanishes for good, but only once all faults are over and the world has sealed 100 more rounds. The first cure had it leave politely, which an independent model that checked the tests found laxer.

Two checks also became stricter. P3 matches each of a session's events to a move that its game made, where it had skipped them. A reader whose bare place is refused gives the opaque form of that place alone, where all readers had changed to opaque places for good.
