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
| two-faced, rivals | equivocators, equivocations | plan, seal | `params.rs`, `order/round.rs` |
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
`peer/` name `Peer`, whose methods they hold. It began with two exceptions, and fails when one is no longer needed:

- `io/durable` imports `net/links`. The cure is a context with the outputs, apart from the links.
- `sync/fetch` imports `sync/transfer`, which holds both ends of a download. The cure is a file for each end.
