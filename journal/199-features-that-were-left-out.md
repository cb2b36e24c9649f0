# 199. Features that were left out

A line of work after `5cee468` added features, and failed the project's checks: its tentative stream guessed wrongly for 0.26% of events, where 0.1% were allowed. From then on only bugs were fixed.
That work is in the history, as the second parent of the merge "Keep the unfinished features in history", and none of its files is in the tree.

| Left out | What it was |
|---|---|
| A tentative stream | Events shown before they are final, and then confirmed or withdrawn |
| Updating | A running world that moves to a new version of the protocol |
| A new layout of the core | One downloader, separate crates for forecasts and hooks, and fewer heuristics |
| Speed | A quicker quit for all but one, and a shorter tail of latency |
| Conveniences | `use_ticket`, the upload limit in the bindings, one request for a router's port, a playable demo, and another example game |

Its fixes of bugs were made again by hand: [298](298-what-lying-hubs-had-left.md), [299](299-keys-that-cost-nothing.md), 320 to 324, 333, 334, 343 to 346 and [395](395-history-past-the-upload-limit.md) tell of them.
One was not taken: a lock that yields to a certificate of its own attempt. Beyond the bound that trades a hold for a loss ([363](363-every-disk-that-had-an-event-goes-back.md)).
