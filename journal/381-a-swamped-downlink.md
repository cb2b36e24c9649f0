# 381. A peer that fell behind filled its own downlink

**How it showed.** On a line of twice the stream, behind a modem queue of 1 s, a pause of 3 s left a peer `catching_up` for as long as the load lasted: about 60,000 misses in
`known/short-pause` (simulated), and 51,499 in `known/never-level-of-eight` (real).

**Cause.** It asked again for chunks and parcels that were still in the modem's queue, asked several holders at once, and fetched each round both by name and by replay.
Its only brake compared delays with those of the last 10 s, so a queue that stood for longer was not seen.

**Fix.** A peer whose heartbeats or answers come 100 ms late is *swamped*. It then asks one holder at a time, keeps four pieces under way, and leaves the rounds to its replay.
It never asks again sooner than a round trip plus the queue. The first version also took any peer over 500 ms from its sources for swamped, which narrowed a far peer's hedge for good.
It now compares that distance with the least that it has seen.

That still failed on 9 of 36 simulated runs (seeds 1 to 12 of `never-level`, `never-level-of-eight` and `short-pause`). In a trace the peer swung between 12 and 39 rounds behind:
each time the queue drained it forgot the queue, and filled it again. These were tried, on 20 runs of the two smaller scenarios:

| Option | Runs that fail |
|---|---|
| None | 6 |
| Replay as soon as it is swamped and 6 rounds behind | 8 |
| Count as swamped for 2 s more | 1 |
| Wait longer after each needless retry | 0 |
| **Remember the longest recent queue, halving each ten rounds** | 0 |

The last is kept. It failed on none of seeds 101 to 112 of all three, and in its final form on none of seeds 1 to 12.

**Cost.** [The bound on misses](../docs/math.md) assumes a wider hedge, so it does not cover a peer while it is swamped. Links that answer late on purpose can delay its retries by up to 1 s, if no other answers come.

**Tests.** In the lab's `deadline.rs`: `a_pause_of_three_seconds…`, `a_peer_behind_a_long_downlink_queue…`, `one_of_eight…` and `the_weakest_of_mixed_lines…` failed before.
`such_a_peer_is_level_in_time_on_every_seed` fails without the memory of the queue.
