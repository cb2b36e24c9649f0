# 4800. The ordeal plays the stream on a model of the rules

**The problem.** The ordeal compared copies of a game with each other. Every copy now runs one module on one engine, so a fault in timers, patches or snapshots could be the same in all of them.

**Decision.** A model in Python computes the state, each outcome and the news from the recorded events alone. Every answer of `/v1/state`, `/v1/moves` and `/v1/news`, and of a session that exports, is compared with it. Hashes are still compared between peers, since the model has none. Twelve planted faults are each caught.

It found no false state, outcome or news on real daemons. It and a reading of the code found these:

| Fault | Found by | Now |
|---|---|---|
| A daemon confirmed a patch and was killed. Nobody else had the module, so every game waited, for good once that disk was emptied | `lost_patcher`, at its first try | A module is spread before it is activated |
| `POST /v1/moves` took no `after`, so a late retry after a restart could have a second turn | Reading | It takes one |
| `/v1/news` went on after a `lost` gap, unlike every other stream | Reading | It ends there, unless gaps are allowed |
| An exporter whose cursor a recovery gave up is told only once the new history has as much news. In a quiet world, it had only heartbeats for 48 s, until play resumed | `overruled_game` | Open |

**The open one.** A cursor has a count, a position and a checksum, so one from a longer, given-up history looks like one that the peer has yet to reach. The exporter is always told before it gets any other news.
A time limit would tell it sooner, but would raise false gaps at a peer that lags. The cure is to put the history in the cursor, as a place has it, which was not tried. The test is `known_issue_an_exporter_of_given_up_news…`.

**A wrong guess.** The first check excused a gap in the news only where the status had a `retained_after`. A peer that skips keeps its old segments and reports none, so the check now asks for a `lost` gap in that peer's own stream.
