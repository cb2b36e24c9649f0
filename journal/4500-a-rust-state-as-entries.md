# 4500. A Rust game's state as entries of JSON

## The problem

A module's memory is reset before each rule, and the host owns the state as fields and rows of JSON. A game in Rust is one serde type, and its author
expects `self.land.get_mut(&plot)` to work. With the whole state in one entry, a trial took 633 µs a move in JavaScript with only 100 plots.
The native host had also needed three encodings, since each of postcard, CBOR and JSON silently changes some values.

## Finding the tables

| Option | Verdict |
|---|---|
| A derive macro that lists the fields | Rejected. It must repeat serde's `rename`, `default`, `skip` and `with`, and every game must change its derives |
| Handles that are named by hand, as in `Table::new("land")` | Rejected. A rule could not move, swap or clone a table, and a screen would need other types |
| Our own `Serializer` and `Deserializer` for the state's top level | Chosen. Serde names the fields. A table is given its store through a variable of the thread, since serde can pass no pointer |

A table is a store that does not change, and the rows that differ from it. Writes are made only when the rule has ended, so a table that has moved to another field still reads its old one.
`get` returns a reference from a shared table, so the rows that have been read are in a trie of `OnceLock`s. That needs no unsafe code, and leaves a screen's state `Sync`.

A table first asked for a newtype of a special name when it was read. RON wraps newtypes in brackets, so a stored game's `BTreeMap` could not then have become a table. It now asks for a map.

## Values that JSON would change

`serde_json` writes an infinity and `Some(None)` as `null`, and refuses a map whose keys are tuples or players' keys. Such maps are common in games, and postcard stored them. So the crate has its own writer, and wraps
`serde_json`'s reader: any key is named by its own JSON. Each rule then reads back what it is about to store, and compares a hash of all that the two values tell serde.
Comparing the JSON alone would miss an untagged `Large(1u64)` that loads as `Small(1u8)`. A skipped field cannot be seen at all, so it is simply at its default in every rule.

## Cost

These are single runs of the benchmark's game with 100,000 rows, in wasmtime, on a machine with twice as much work as cores. Steps are exact, and times varied by a fifth.

| Build | Steps a move | µs a move | Module | With gzip |
|---|---|---|---|---|
| The trial, with postcard, no checks and other prices | 6,170 | 5.7 | | 67 kB |
| First version | 35,700 | 12 | 706 kB | 223 kB |
| No second load of a state that has only tables, and fewer allocations | 32,400 | 12 | 703 kB | 222 kB |
| The same with `opt-level = "s"` | 38,300 | 13 | 522 kB | 175 kB |

A profile of the module showed no function with much over a tenth of its time. Members run every move of the world and fetch a module once, so the build keeps `opt-level = 3`.
About a third of Skyreach's code reads the RON and CBOR of stored native games. A feature could leave that out, but a game's author cannot be expected to know which encoding a snapshot took.

## Building

`cargo rustc --crate-type cdylib` with a profile from the command line means that a game's manifest needs no settings. Overflow checks are a compiler flag, since a profile's can be overridden for one package.
A cold build took 25 s with a prebuilt standard library, and 70 s with Debian's source.

The demo must build with plain Rust, so Skyreach's module is in the repository. Its test plays 20,000 moves in both the module and the source, and so needs no WebAssembly compiler either.

Skyreach itself visited every player at the end of each day. At about 10,000 steps a row, a world of 10,000 would have passed a rule's 50 million steps, and no day could ever have ended.
The treasury now raises one dividend that players draw when they next act, and each day looks for the silent among 60 players.
