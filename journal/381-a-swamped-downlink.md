# 381. A peer that fell behind filled its own downlink

**How it showed.** On a line of twice the stream, behind a modem queue of 1 s, a pause of 3 s left a peer `catching_up` for as long as the load lasted: about 60,000 misses in
`known/short-pause` (simulated), and 51,499 in `known/never-level-of-eight` (real).

**Cause.** It asked again for chunks and parcels that were still in the modem's queue, asked several holders at once, and fetched each round both by name and by replay.
Its only brake compared delays with those of the last 10 s, so a queue that stood for longer was not seen.

**Fix, in part.** A peer whose heartbeats or answers come 100 ms late is *swamped*. It then asks one holder at a time, keeps four pieces under way, and leaves the rounds to its replay.
It never asks again sooner than a round trip plus the queue. The first version also took any peer over 500 ms from its sources for swamped, which narrowed a far peer's hedge for good.
It now compares that distance with the least that it has seen.

**Still open.** Simulated, on seeds 1 to 12 of `never-level`, `never-level-of-eight` and `short-pause`, 3 seeds of each fail. Two of those 36 runs have misses, and the other seven have hung calls.
In a trace the peer kept taking pushed parcels while it fetched old ones, and swung between 12 and 39 rounds behind. Not tried: having it take no pushes until it is level.

**Cost.** [The bound on misses](../docs/math.md) assumes a wider hedge, so it does not cover a peer while it is swamped.

**Tests.** In the lab's `deadline.rs`: `a_pause_of_three_seconds…`, `a_peer_behind_a_long_downlink_queue…`, `one_of_eight…` and `the_weakest_of_mixed_lines…` failed before.
`known_issue_a_peer_whose_downlink_is_twice_the_stream_is_not_always_level_in_time` shows what is left.
