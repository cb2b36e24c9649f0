# 709. Delays that earlier entries admitted

None of these gives a wrong answer. All runs are simulated.

| Admitted | Now |
|---|---|
| The bound of 10⁻⁹ is not met with a quarter of the links dead, or at round trips of six rounds | **Open.** `known_issue_the_chance_of_a_miss…` in [`forecast/mod.rs`](../crates/forecast/src/lib.rs) computes it. No design meets a deadline under any loss and delay, but these two may be within reach |
| About one stampede in six has hung calls | Not seen: `murmuration-lab suite scenarios/stampede.toml --seed 1 --seeds 12` passes. A rate of one in six would pass that one time in nine |
| `handovers` once stopped the world for 4,120 ms | Not seen on seeds 1 to 12. That scenario holds up two attempts by 2 s each, and no vote can end before its messages arrive |
| A peer that lost its log replays ten minutes for its keys | The price of an answer that is true. It says `catching_up` meanwhile, and the deadline is owed only to live peers. [94](94-keys.md) has the figures |
| `peak-power-loss` at 3,000 peers, and `bloat`, `home-routers`, `partitions` and `stale-views-20` at 400 | Not run again at those sizes. They pass at 30 peers, but for `bloat`'s p99 |

## Calls hang at a peer that is live but behind

**Cured in [660](660-calls-hang-after-a-pause.md).** `known/short-pause` had 63 to 389 hung calls on about one seed in fifty: 4 of 181 at `d3b0cf7`, and 2 of the same 181 after [701](701-a-replay-that-checked-no-signature.md) and 702 had moved the seeds.
In a trace the peer that had paused said `live` for ten seconds while it was 17 to 36 rounds behind, and took calls.
`such_a_peer_is_level_in_time_on_every_seed` runs eleven seeds, so about one change of the core in five made it fail.
