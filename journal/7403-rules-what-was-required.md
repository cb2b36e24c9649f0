# 7403. Rules in a module: what was required, and what was measured

All figures are of real processes on an AMD EPYC. They are release builds without link-time optimisation, unless a row says otherwise.

## The figures

| At 2,000 moves a second and 100,000 entries | Required | Measured | Verdict |
|---|---|---|---|
| A rule and its store, in Rust | 10 µs | 20.8, 10.0 and 10.7 µs at `df8c862e`. `8e2ddcf3` then took 8% less in the dev profile on a busy machine, and has not run on a quiet one | **Missed** as last measured. [7402](7402-rules-frames-and-a-modules-first-copy.md#a-rule-in-rust) has the floor and the attempts |
| The same in JavaScript | 60 µs | 29, 22 and 22 µs at `df8c862e` | Met |
| The longest frame, also with 67 MiB | 16 ms | Rust 6 ms, Node.js 14, Python 20 and C# 14 at `df8c862e`. At a million entries they were 7, 19, 14 and 40. With 67 MiB they were 11, 15, 16 and 52, in the dev profile | Met in Rust, and **missed** in the others. The cause in C# [is cured](7402-rules-frames-and-a-modules-first-copy.md#long-frames), but has not been timed on a quiet machine |
| A patch that changes no entry | No frame over 50 ms with 200,000 | At most 11 ms at 100,000 and at a million, in all four languages, at `df8c862e`. At most 38 ms below | Met |
| A disk with 2 ms syncs | Kept up, and durable | All four kept up, on a busy machine | Met. [4303](4303-moves-share-syncs.md) says what a power cut can take |

[6601](6601-benchmarks-of-many-commits.md#games) has every run of `df8c862e`, at 100 entries too.

## The last runs

`bench/games.sh` ran at `1794695d` and, drawing `predicted`, at 82cbe12b, alternately and three times. The machine lacked Mono and Rust's target for WebAssembly, so **Rust and C# were not measured**.
Six sessions ran at once, so the figures are worse than those above and cannot be compared with them. The host stole much time in the first run of `1794695d`, and a little in the others.
Each cell has the screen's median time for a move, and each run's longest frame.

| Language, entries | `predicted`, at 82cbe12b | `predicted` | `state` | Patched |
|---|---|---|---|---|
| Node.js, 100 | 120 µs; 12, 53, 17 ms | 106 µs; 14, 12, 11 ms | 60 µs; 20, 9, 14 ms | 64 µs; 28, 13, 16 ms |
| 100,000 | 156 µs; 20, 94, 23 ms | 136 µs; 28, 17, 13 ms | 67 µs; 18, 8, 15 ms | 68 µs; 13, 13, 13 ms |
| 1,000,000 | 180 µs; 15, 24, 18 ms | 146 µs; 89, 20, 22 ms | 66 µs; 21, 11, 16 ms | 66 µs; 12, 23, 11 ms |
| Python, 100 | 150 µs; 16, 62, 18 ms | 132 µs; 13, 15, 16 ms | 93 µs; 32, 11, 15 ms | 92 µs; 14, 16, 38 ms |
| 100,000 | 174 µs; 23, 43, 26 ms | 156 µs; 34, 20, 28 ms | 96 µs; 46, 10, 16 ms | 99 µs; 19, 18, 15 ms |
| 1,000,000 | 190 µs; 18, 25, 22 ms | 153 µs; 16, 13, 14 ms | 93 µs; 26, 13, 25 ms | 78 µs; 21, 16, 20 ms |

A move costs the screen 10 to 20% less, though most ranges overlap. In the run with a frame of 89 ms the engine fell behind for good, which `06935c95` cured afterwards.
**The floor** of a frame is the 200 outcomes that a round brings at once, which take a script 6 to 10 ms. Any pause of the machine or the collector comes on top. Spreading a round's news over several frames would lower it and delay outcomes, and was not tried.

**A real swarm** of 50 peers ran `skyreach` for 20 s with `bench/swarm-game.js`, on the same commit and machine. No run had a violation, a miss, a hung call or states that differed.

| Seed | p50, p99 (ms) | Accepted calls | A peer's share of a core, and memory |
|---|---|---|---|
| 74001, with 8 of 32 cores stolen | 653, 831 | 40,306 of 40,306 | 37%, 112 MiB |
| 74002 | 550, 635 | 40,052 of 40,054 | 30%, 111 MiB |
| 74003 | 576, 655 | 40,022 of 40,022 | 31%, 112 MiB |

With no game the p99 had been 625 to 682 ms at an earlier commit. All three runs **failed** the scenario's limit on upload, with 3.6 times the payload against 3.3. That ratio counts 100 bytes of a move that has 146.

## The rest

| Required | Verdict |
|---|---|
| One metered module, in a store of the host's, which the world carries and every member runs | Met: [4300](4300-a-module-that-limits-itself.md), [4301](4301-the-store.md), [4400](4400-one-engine-on-a-module.md), [4402](4402-rescues-and-desyncs.md), [4700](4700-a-world-carries-its-rules.md) |
| Every language plays, and the native hosts are deleted | Met, in `37203c11` and `c69f4a29` |
| A cheater cannot make members fall behind | The work is now bounded for a whole world ([7400](7400-topics-share-the-world.md)). Its burst is a second or two. With topics, rules that only copy memory and a flood at the world's capacity can still take more than a core. A page [stands still](7402-rules-frames-and-a-modules-first-copy.md#a-pages-worst-move) for the longest move |
| A cheater cannot use up others' allowances | Met for credit and for usual moves. **Missed** for heavier ones against hundreds of keys ([4401](4401-allowances.md)) |
| A cold build of the gate grows by at most three minutes | Wasmtime took 74 s on ten cores. The whole gate was not timed with and without it |
| A program with no game need not build wasmtime | Met in `5a9fd12d`. The Rust library and the API never build it, and the other packages have a switch. The gate checks their dependencies |
| A seeded test gets one hash on a member, a restarted member and Chromium | Met, in `bindings/browser/test/drift.test.js` |
| Stored games go on | Met, in `crates/game/tests/stored` ([4302](4302-stored-games-come-across.md)) |
| A model that wrote none of it builds a game and tries to split it | Met, in [4910](4910-trying-to-split-a-module.md), [4950](4950-faults-at-the-screen.md) and [6840](6840-a-second-reader-of-draws.md). None has attacked the topics' shares |
| Loot is fair | A game's first lottery [can still be fixed](7401-the-first-lottery.md) |
