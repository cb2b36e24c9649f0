# 8309. Fetched history was dropped before its reader had read it

**Found by** three independent models, which tested the core, the operator's tools and joining.

**How it showed.** A newcomer with a retention of 2 MiB leapt over 12 MiB. Its slow reader got a `lost` gap at every try, although a linked archive had the events. An exporter lost news in the same way. A peer that had lost its log fetched every event again, and still gave its cursor at position 100 a gap.

**Causes.** `log/past` was trimmed with no regard for readers, and what it had dropped was never searched for again. All that precedes a peer's first checkpoint was hidden from every reader, where only one with no bookmark needs that gap.

| Option | Verdict |
|---|---|
| Keep `log/past` for the slowest reader | Rejected, unbuilt. One reader that stops fills the disk, and one that comes later still has a gap |
| Store the stretch again | Rejected, unbuilt. It pushes itself out |
| **Fetch one stretch at a time as the reader gets there, and hold it in memory** | Chosen (`log/past/loans.rs`) |

**Test.** `a_reader_that_resumes_gets_skipped_history_that_its_peer_does_not_keep`.

**Cost.** Such a stretch is fetched twice. Up to four are in memory, each for a minute after its last use. A reader that resumes by a bookmark from before its peer's ticket now waits for a search, where it got a gap at once. Once retention drops the record of the skip itself, the gap is final, as for any old event.
