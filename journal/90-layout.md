# Folders and standard words, with the same traces

**The problem.** At `1cd41b3` most of the core's files lay in one directory, and most formed one import cycle, so there
was no order in which to read them. Most names came through the exports of `lib.rs`, which hid the direction. Many
words were our own (pulse, siege, ration, press) where the field has one.

**What tied the cycle** was a few misplaced names. `World` asked `peer/` for the length of a tick, `Parcel` asked the
tiebreak for an index, and `quantile` lived with the links.

**What we did.** Two scripted commits, with no change of behaviour. No other layout was built.

- `d6e7ef7` makes the folders, moves those names down, and imports by path.
- `4b5ad23` renames. It leaves string literals alone, since some are signed or hashed and others are keys in reports.

| Was | Is | Was | Is |
|---|---|---|---|
| pulse | heartbeat | `Name`, `Set`, `Keys` | `ParcelId`, `ParcelSet`, `IdempotencyKeys` |
| spread, throw | gossip, push | `Mark` | `ChainHash` |
| lists, press | repair, hedge | `Memo`, `Sequel` | `NoteKind`, `AfterSync` |
| ration | rate limit | `Restart`, `Decree` | `Recovery`, `OwnerCommand` |
| strain | CPU lag | `hear_*`, `tell` | `on_*`, `send_message` |
| scout | proximity | `Header::tick` | `Header::fraction` |
| siege, swamped | throttle, flooded | stir | mark dirty |
| conduct | flood guard | whereabouts | address hints |
| two-faced, rivals | equivocators, equivocations | plan, seal | `params.rs`, `council/round.rs` |
| shelf | snapshot store | door | certificate check |

Earlier entries of this journal keep the old words.

**The evidence.** A rename can compile and still be wrong, if the new name shadows another. The simulator is
deterministic, so we ran the same seeds on `1cd41b3`, and on that commit with only these two changes:

```sh
murmuration-lab sim scenarios/$name.toml --peers 100 --seed 7 --threads 1 --snapshot-every 500 --snapshot-kib 64 \
    --trace --watch 0,1,2 --history $name.history >$name.out 2>$name.trace
murmuration-lab fuzz --seed $k --trace --watch 0,1,2 >fuzz$k.out 2>fuzz$k.trace  # 1 to 20, 1000000 to 1000009
sha256sum $name.history
cat $name.out $name.trace | grep -avE ' s, after [0-9]+ s$|^1 seeds in|^Simulated ' | sha256sum
```

The `grep` drops the lines that give the real time taken. Each hash was the same before and after:

| Simulated run | History | Report and trace |
|---|---|---|
| `skyreach` | `b54d50d86d534926` | `94e8359b08b15c0b` |
| `cheaters` | `c32f029d27f3079a` | `2b214cc9fc2a01ab` |
| `power-loss` | `3142bc47023c9ae3` | `84baebd428a2bcf3` |
| `partitions` | `eeed80c7466ba163` | `c78faf0695e291eb` |
| `flood` | `f0b036138a26b51d` | `d354f5d7cb007521` |
| `clock-skew` | `299f76cb8728b33f` | `8aa66c431648c7ae` |
| The 30 fuzz seeds, together | | `3b717595be9a657d` |

The two commits were then rebased over a change to the lab's links, so the hashes need not hold at `4b5ad23` itself.

**Keeping it so.** [`layers.rs`](../crates/core/tests/layers.rs) lists the levels. It fails on an import that goes up or
sideways, on one through `lib.rs`, and on a cycle between files. It does not read unit tests, and it lets the files of
`peer/` name `Peer`, whose methods they hold. It began with two exceptions, and has none left. It also
checks that the files which `lib.rs` and `ARCHITECTURE.md` name exist, and that the reading order stays under 2,000 lines.

## After the council

`b706e31` renames what was left:

| Was | Is | Was | Is |
|---|---|---|---|
| juror, jury | neighbour, for a link; seat, for a voter | ballot | vote |
| chores | upkeep | errands | owner tasks |
| a link's doubt | its `Score`, and a penalty | tape | recording (`murmuration-lab record`) |

`3e08d33` takes the simulator's memo out of a player's build, and `vote` and `wire` out of its API. Before they were rebased,
the two commits left the history and the trace of `skyreach`, `cheaters` and `power-loss` as they were (`--peers 60 --rate 100 --seed 7`),
but for the name of one counter. `5e80cd6` names the timeouts that count rounds and gathers them in `timeouts.rs`, and passed the same check.

### One downloader

Snapshots had their own scheduler beside the one for history. They now use `Fetcher` too. We expected the old one's
adaptive width to be needless, since `Fetcher` already falls to four pieces when the downlink queues. It was not.

All runs are simulated, on `b9786ba` with only `sync/snapshot.rs` changed, and a line added that prints how long each download took:

    murmuration-lab sim scenarios/login-wave.toml --peers 50 --seed K --snapshot-every 20000 --snapshot-kib 16384

Each cell has seeds 501 and 502. For narrow downlinks it has 503 and 504, with the `[network]` of `narrow-downlinks.toml` and
snapshots of 8 MiB. A run has 10 to 12 downloads, and none had a miss.

| | Median download (s) | Slowest | Events' p99 (ms) | Narrow: median | Slowest | Events' p99 |
|---|---|---|---|---|---|---|
| Its own scheduler | 10.9, 9.7 | 22.7, 18.2 | 826, 799 | 18.2, 21.4 | 34.4, 28.0 | 892, 991 |
| `Fetcher`, 8 pieces at a time | 7.7, 6.4 | 10.8, 10.5 | 846, 799 | 14.3, 13.8 | 15.0, 21.8 | 1,335, 1,317 |
| The same, hedging the last pieces (`b195fe6`) | 6.9, 6.4 | 11.2, 10.3 | 851, 800 | Not run | | |
| **`Fetcher`, with the adaptive width** (`bda4f96`) | 8.3, 8.0 | 10.8, 10.2 | 825, 799 | 17.8, 19.0 | 20.7, 27.6 | 1,052, 1,067 |

The last row halves the slowest download on the reference network, at no cost to events. On narrow downlinks it costs them 80 to 160 ms
at p99 while a fifth of the world logs in. We took that, for one scheduler in place of two.

### The core has grown

We meant the core to be no larger with the council than without, and missed by far. Counting each file of `crates/core/src` up to its
first `#[cfg(test)]`, and leaving out files of tests, it had 12,386 lines at `1cd41b3`, and 16,807 at `3a76f27`. The renames and merges here saved
next to nothing. Still as they were: `Peer` tests for its ledger in some fifty places, most parts borrow all of `Net`, checkpoints and
snapshots each have a manifest, and few constants cite a run or a formula. No heuristic was switched off to see whether a scenario noticed.
