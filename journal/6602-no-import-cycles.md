# 6602. No import cycles

**The problem.** The test of layers covered only the core, the chain and the lab. Following each crate's root exports showed that 73 files of `crates/murmuration` formed one cycle. There were smaller ones in `game` (five, and a sixth that came meanwhile), `client`, `cli`, `api`, `bridge`, `module`, the gossip benchmark, and both halves of the browser package.

**The cause** was nearly always the same. A file held both a plain type and the code that uses a running peer, such as `NamedContact` beside `impl Node`. Whoever needed the type then named everything.

| Option | Verdict |
|---|---|
| Give every crate a list of levels, as the core has | Not done. The library's folders are by subject, so `disk` and `stream` each have files both below and above the node. Levels would need every file to move |
| Move `State` out of `node.rs` | Tried. The state holds senders of `Node` for a session's next run, so the two belong together |
| Move each shared type into a file of its own, and starting a peer into `start.rs` | Chosen. No behaviour changes |

`no_crate_has_a_cycle` now reads every crate. It sees only paths, so a method that one file adds to `Node` and another calls is no import. A file may name the modules that it is inside. Nothing tests the TypeScript.

**Two crates keep their cycles,** and the test names them. In `crates/rules`, a state's fields, its tables and their JSON call each other. Skyreach's two editions name each other. Moving code in either changes the committed module.

**The three rate limiters stay.** They share a purpose but no algorithm, so merging them would change who is refused, and with that the seeded runs.

| Limiter | Its rule |
|---|---|
| `client/src/gateway/bucket.rs` | One token bucket, which may run into debt without limit |
| `core/src/net/rate_limit.rs` | A time for each peer at which it has paid. Refused requests are charged too, up to a cap |
| `murmuration/src/net/relay.rs` | Fixed periods, with nested shares for senders, receivers and pairs |

**Code for older programs stays too, where it still does something.** Client protocol 1 is how a client of topics learns that a stored world is below ledger version 2. The probes for the last two link protocols let a peer say which release it has met.
Three guards keep a world below ledger version 1 or 2 from writing or sending what its own release cannot read. They are a line each, and removing them was not tried.
