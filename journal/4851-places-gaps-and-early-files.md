# 4851. What was left at the edges of places, gaps, pages and early files

Each of these follows up an earlier fix.

| Fault | Fix | Rejected |
|---|---|---|
| A `Bookmark` lost its time in serde and in a cursor, so its reader was not told of a given-up wake-up ([4102](4102-a-time-in-the-place.md)) | The time is a fourth field if there is one. Where fields have no names, a bit of the position announces it | A field that is always there, since saved places would not load |
| A client of topics that resumed at a time ended as `given_up`, with no recovery. It takes the whole stream to check some places, and held others' events against its time | Only its own events are judged | No time in such a client's places, which gives the protection up |
| In C and C#, the stream beside a session passed a `lost` gap, and so did the one that follows a recovery ([4101](4101-no-reader-passes-a-lost-gap.md)) | It fails as any other does | Telling a game that applies events from one that polls for outcomes, which nothing shows |
| A reader that stored its state at each place did so at a gap's too, and the peer then served that state as the snapshot which covers the gap | It is refused as `lost` | |
| A tab of 01a52e50 that stored again replaced moves that had been taken over and not yet made ([4100](4100-a-pages-moves-in-indexeddb.md)) | Each takeover has a key of its own | |
| `run --join` with a file from before the founding waited for ever, and its log said only that nobody had answered ([4006](4006-two-defaults-that-trusted-strangers.md)) | It fails once its contact has answered and the file is still unmarked. A joining peer logs each new cause | Failing at the start, which breaks peers that share a file and start at once |

A real quota in Chromium refused moves as `disk`, and lost none.

**What stays open.**

- A file that names a founder and no founding believes one contact. Such a file cannot be marked again, so doubting that contact would shut its players out whenever the founder is away.
- A game with a logger of the `log` crate and no `tracing` subscriber has its lines written by the peer's threads. Any subscriber, even on one thread, ends the records that `tracing` gives that crate for the whole process.
- A retry that is over ten minutes late, after a restart of its peer, and with no `after`, looks exactly like a first call ([4103](4103-late-retries-and-commits.md)).
- The libraries' calls still make a world for friends unless they are told otherwise. The manual's own games call them so.
