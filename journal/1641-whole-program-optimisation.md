# 1641. Whole-program optimisation, measured within one swarm

**The problem.** A peer takes 12 to 13% of a core, and the goal is 10. In a profile of 28 real peers the large functions were all BLS and Ed25519, and none of ours had over 0.5%.
So what is left to tune is spread thinly. Link-time optimisation had gained 9% in [44](44-waking-less.md), and nothing in [1221](1221-where-a-peers-time-goes.md), where the stride spent what was saved.

**The method.** Separate runs differ by more than such a gain. So the builds ran side by side in one world: `--program` named a script that chose a build by the peer's number, and the run was repeated on the same seed until each peer had run each build.
A peer's time is its threads' `schedstat` over the busiest 6 s, relative to its run's mean. Each peer is compared with itself, and ± is the standard error over the peers.

These are real runs of `scenarios/skyreach.toml --genesis --seconds 8`, on six cores of an AMD EPYC, with builds of `abebf661`. All peers were seats.

| Build | Peers, seed | Share of a core | Change | Memory (MiB) |
|---|---|---|---|---|
| `cargo build --release --bins`, as before | 20, 16401 | 12.3% | | 26 |
| **`lto = true` and one code generation unit** | | 11.4% | −7.5 ± 0.4% | 23 |

No core was stolen in those two runs. The optimised build was of the program's package alone, and so also lacks the core's `lab` feature. That part of the gain was not measured by itself. Neither was a world with hubs.

A second series, of 24 peers on seed 16402, also tried mimalloc. It was stopped after three of its four runs, so the peers are not paired. Each figure is the median share of a core among six peers, and 1.3, 1.0 and 3.9 of the machine's 32 cores were stolen.

| Build | Three runs |
|---|---|
| As before | 14.5; 15.8; 15.2% |
| Optimised as a whole | 13.9; 14.1; 14.2% |
| And mimalloc | 13.3; 13.5; 14.0% |
| And mimalloc with no huge pages | 13.8; 13.8; 14.2% |

That agrees with the 2 to 3% of [1003](1003-a-slower-world-does-less-work.md), where it doubled the memory, so it is still not used.

**The price** is the time to build: 6 minutes from nothing on six busy cores. The checks build with other profiles, and the scripts that fuzz and plant bugs turn it off. A game that embeds the Rust library has its own profile.

## Not built

- A single Ed25519 check could use [the remembered keys](1222-remembered-keys.md), but most parcels are checked in batches.
- A hub decompresses a vote again for each sum that it is in, at 16 µs each time. Only hubs would gain from remembering it.
