# 7602. Fit to hand over: what holds

| Required | Found | Holds |
|---|---|---|
| The manual has at most 20 pages and 50,000 words | 20 pages and about 48,400 words, by `wc -w docs/*.md` ([6600](6600-a-shorter-manual.md)) | Yes |
| A game's author reads at most 5,000 words | The tutorial, the rules and the live game with its two presets have 3,709 | Yes |
| The README has at most 900 words, and five lines of known issues | 857 words, and five lines | Yes |
| The journal's index leads with about twenty decisions | 21, and every entry is in the index | Yes |
| One table sets four other systems beside one commit | [The benchmarks](../docs/benchmarks.md#beside-other-systems), at `db75a0fb` | Yes. The page's other tables still name other commits |
| Commits are named by hash, and lost code is named | No `wip/` branch or tag is cited. Every hash in the Markdown files is in this history | Yes |
| Links lead somewhere | A one-off script followed every relative link and anchor. One error message named a page that was gone | Yes. No test keeps it so |
| No import cycles, and a test of layers for every crate | [6602](6602-no-import-cycles.md) | But for `crates/rules` and Skyreach, whose committed module would change |
| The hot path is laid out by role | `publish`, `gossip` and `council` ([7600](7600-one-limiter-and-folders-by-role.md)) | Yes |
| One audit | [6800](6800-one-audit.md) | Yes |
| One rate limiter | One token bucket serves the core, gateways and relays ([7600](7600-one-limiter-and-folders-by-role.md)) | Yes. The simulator's model of a relay keeps its own |
| No code serves only older programs | Three guards went, and [7600](7600-one-limiter-and-folders-by-role.md#code-for-older-programs) says whom the rest serves | In part |
| The gate opens what `01a52e50` stored | Folders and cursors in `cli/tests/daemon/old_folders.rs`, a council in `lab/tests/stored_council.rs`, games in `game/tests/stored`, and a page's storage in the browser package's `storage.test.js` and `stored.test.js` | Yes |
| The gate stays under 20 minutes | It took 1,150 to 1,190 s before [7601](7601-room-in-the-gate.md) | The room that this made was not timed |
| The README's two commands work on a fresh machine | A fresh machine built the program, and the demo started its seven peers on another. `scripts/check` [lacked a target](7601-room-in-the-gate.md) | The cure was not run on a fresh machine |

**Repeated code.** A search for six or more like lines, in all that is new since `01a52e50`, gave 79 pairs. Five were the same to the letter. One of those was logic, a list of errors that the API and the library both had, and it is now in one place.
The others are fields of structures and declarations on two sides of a border, such as `Revealed` in a module and in a client. The pairs that are only alike in shape are mostly lists of constants and fields.

## The five systems

`bench/run.sh` could not start the first version, since it passed a flag that `ed23ad7` lacks. It now sets a variable instead.
The systems ran in turn on one machine of 32 cores, on seeds 1 to 3. Each trial had 10 s of warm-up, 10 s of measurement and 10 s after the kill. [The raw results](../bench/results/twenty.jsonl) have every figure.

**Murmuration was slower than its earlier record.**

| Commit | p50 (ms) | p99 (ms) | Mean upload |
|---|---|---|---|
| `32b8bb5e`, [on another day](5400-rounds-that-end-early.md) | 27; 27; 26 | 37; 38; 36 | 4.0 |
| `db75a0fb` | 40; 39; 40 | 92; 89; 91 | 2.5 |

The two were not run in turn, but the three runs agree too well for noise, and the lower upload means fewer early ends. The simulator then showed the same slowdown, with a p99 of 86 to 89 ms on five seeds, and `dd035ebf` brought that to 32 to 35. The five systems were not run again after it.
The first version did better than its record, with a p99 of 0.8 to 1.1 s and nothing missing, where longer runs had 3.1 s and lost 79,701 deliveries.

## Rows that left the benchmarks

These were measured before `01a52e50`, and were not run again. Replaying and serving streams were, once each: replay went from 177,000 events a second to 172,000, and 500 streams from 41% of a core to 56%.

| What | Result | Command | Commit |
|---|---|---|---|
| Another player's move is [predicted](../docs/game-layer.md#prediction), among 10,000 simulated peers | After 300 ms at the median, and 474 ms at the p99 | `murmuration-lab sim scenarios/skyreach.toml --tentative 30` | `89943af9` |
| Publishing 4,000 events a second for 15 minutes, from Python, Node.js and C# | Each event was delivered once and in order, through a crash | [`bench/sustain/run.py`](../bench/sustain/run.py) | `0573b76` |
| A page that follows a hundredth of 2,000 events a second | 49 kbit/s and 11% of a core. It downloads 950 kB, and plays within 0.9 s on loopback | [`measure.js`](../bindings/browser/bench/measure.js) | `5d59fc16` |
| 20,000 clients of 1,000 members, on 100 machines | A p99 of 3,683 ms, and 22,708 ms for members. **It failed** with 300 hung calls, though no stream was wrong | `murmuration-lab swarm scenarios/real/clients.toml --genesis --clients 20000` | `fc16d11` |
