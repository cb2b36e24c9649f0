# 7500. A gap in skipped history is never final

**The problem.** A peer that had [skipped rounds](5600-leaping-to-a-snapshot.md) searched for them once. If their holders stayed away for five minutes, it wrote a gap into `log/past`, which only grows at its end ([5820](5820-leaps-under-faults.md)).
From then on every reader was told `lost`, and an archive stayed without those events, even with the holder back and linked. A member that had skipped of necessity gave up on silent peers within a minute.

No peer can know that nobody has an event, since a former member's folder may turn up at any time. So the only answer that can be true is "nobody in reach can supply them now".

| Option | Verdict |
|---|---|
| Wait for as long as a holder is silent | Rejected, unbuilt. Holders leave for good all the time. Readers would hang, and the later stretches, which others have, would never be fetched |
| After five minutes, fail with a new error that means "unknown" | Rejected, unbuilt. One dead seed peer would make that permanent, and a program that follows the last release's README loads a snapshot at a gap but exits on an error. The gap already stops a reader that has not opted out |
| Cut `log/past` back to the gap when the holder returns | Rejected, unbuilt. What follows the gap may be the world's last copy by then |
| **Keep the gap open, search again before a reader is told, and put what turns up in another log** | Chosen |

## The design

- `log/past` is the first *layer*, as before, so stored folders open unchanged. Its gaps now mean only that one search found nothing. Later finds go in `log/past/1`, `log/past/2` and so on. A new layer is made only for events that precede the end of every other.
- A reader gets a gap only from a search that ended at most 2 s before it asked. Otherwise it waits for another, which runs beside any first search.
- Archives, seed peers and the sample that keeps history also search with no reader, after pauses that double from 30 s to 30 minutes.
- A later search tries a silent peer once. A peer that has stopped, or holds and cannot search, answers with the gap at once.
- The first search now ends after its five minutes even if no peer at all has answered. Before, a lone peer's reader waited for ever.
- The layers share one retention, and what has been dropped for room is not searched for again.

**Logs with holes.** The search bisects, and so passed over a stretch that one peer had if nobody had a later one. 5820 had read that and not run it. It is just what a returning holder looks like, since that has skipped too.
Each step of the bisection now asks every source for its next checkpoint, with the request that [quiet stretches](../crates/core/src/sync/quiet.rs) use, and does not pass over one that is named. A liar can thus make it try every stretch in turn.

**A wrong guess.** A later search first waited for silent peers as the first does once its patience is over, through four tries of 2.1, 4.2, 8.4 and 16.8 s (computed). With one dead seed peer, every reader would have waited that long for a gap that it used to get at once.
In one simulated run it now takes about 2 s with the holder dead, and about 5 s with everyone dead.

## Tests

`a_lost_gap_is_never_final_and_a_reader_gets_what_its_holders_bring_back_in_any_order` runs real peers. Two holders each have a stretch in the middle of what a third has missed, and they return in reverse order, with restarts between. That takes three layers.
`a_later_search_ends_within_seconds_even_with_nobody_there_and_finds_a_holder_that_is_back` is its story in virtual time. No test waits for the search that has no reader.

## What a gap still leaves open

A search asks the peer's links, its contacts and eight other members, who differ each time. In a large world a single holder outside those is found only by chance, so an archive belongs among the seed peers.
Only whole stretches between two checkpoints can be checked, so the last part of a log that ends between two is not fetched. A reader that allows gaps has gone on, and must resume before the gap to get the events.
