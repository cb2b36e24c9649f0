# 9404. Two faults of an exporter at a rescue

**Found by** an independent model that tested the fixes of [8603](8603-an-exporter-told-replaced-outcomes.md) on real programs.

| How it showed | Cause | Fix |
|---|---|---|
| A session that named no topic, and opened at a rescue's base, got every topic's news of the migration, and then `unknown_history` | It chose its topic after the rescue had run, since the snapshot's own module may be lost | It first runs the rescue on a copy, to learn the topic |
| An exporter that had missed a patch and a later rescue ended with `unknown_history` if the patch's module took over 2 s to come | A game that lacks a module before a rescue's base skipped to a snapshot | A session with `after` waits for the module, as it does with no rescue |

**A third fault** showed in the first one's test. A game that reads ahead took a copy of the rescue outside all topics for the rescue, which a game that plays passes over, so their states differed. Both now pass over it.

**Cost.** If that module is lost for good, the exporter waits as `rules` and names it. It used to end with an error.

**Tests.** The last two of `foresight.rs`.
