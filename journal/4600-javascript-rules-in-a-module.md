# JavaScript rules in a module

## The problem

Rules now run as a metered module, and games were written as JavaScript classes. They should keep that feel, need no compiler
but our program, and take at most 60 µs for a rule and its store with 100,000 entries.

## The interpreter

| Option | Result |
|---|---|
| QuickJS, linked natively | With the same limits it allowed 861 nested calls when built by gcc, and 527 by clang. Rejected |
| The usual npm build of QuickJS | It imports 21 functions of its own loader. Rejected |
| QuickJS from the crate `rquickjs-sys`, built by Debian's clang | 1.07 MB, or 362 kB with gzip, in 20 s. **Chosen** |

The built file is committed, so that `cargo build` needs only Rust, and the gate builds it again and compares. A game's files go in a
custom section, and are compiled by `init`. All JavaScript modules of a release thus have the same code, which an engine compiles once.
The prelude is in that section too, so changing it needs no C compiler.

Oxc removes TypeScript's types, and built in 86 s of processor time. SWC was not tried. Every file passes through Oxc, even plain
JavaScript, since that gives syntax errors their lines and lets the builder rename imports. Its source map is cut down to one entry for each line.

## The state as objects

A first trial gave tables the methods `get` and `set`, in JavaScript, and took 106,000 steps and 40 µs for the benchmark's move. It did not check values.
With the whole state in one entry it took 633 µs at 100 entries. Proxies would have added to both, and were not built.
Instead the state and each table are one exotic class in C, which reads an entry when it is first touched. When the rule ends, each entry that
was parsed is encoded again and compared with its text. No write barrier is needed, and aliases behave as in plain JavaScript.

These are from a forerunner of `crates/game/examples/rule.rs` and a scratch test, in wasmtime, on one core of a busy machine. Steps are exact, and times are single runs.

| | QuickJS's JSON parser | Ours, with strings scanned eight bytes at a time |
|---|---|---|
| A move, 100 rows | 115,000 steps, 20 µs | 84,000 steps, 16 µs |
| A move, 100,000 rows | 118,000 steps, 28 µs | 87,000 steps, 24 µs |
| Touching a plain field of 1,000 small objects | 16.8 million steps | 7.8 million |
| `Object.keys` of a table of 1,000 | 19.7 million | 12.8 million |

The second column also lists an ordinary object's keys from its shape; the two changes were not timed apart. The time was already within the target.
The reason for them is the third row: a plain field that outgrows a move's steps fails every move that touches it, until a patch makes it a table.

A wrong guess was that a `switch` would take fewer steps than QuickJS's computed jumps. A loop took 822 steps a turn with it, and 805 without.

## Players' keys

The native host hid inherited properties behind proxies, and searched for changes to built-in objects after each rule. Resetting the memory ends the second need.
For the first, an empty `Object.prototype` would break `hasOwnProperty` and `${object}`. So the interpreter is patched: `object[key]` and `key in object`
look only at a plain object's own properties, while `object.name` is as ever. The accessor `__proto__` is deleted.

## The line of a failure

An `Error`'s stack costs steps in every refusal, and a thrown string has none. So stacks are off, and a hook in `JS_Throw` notes the innermost frame of the game's files.
A trap cannot be caught, so the host calls the export `locate` before it resets the memory. That walks QuickJS's frames and allocates nothing.
Jumps and `throw` did not note their place, so `throw "no"` was first blamed on the line before. A failed property read still names the first line of its statement.

## Migration

`migrate` runs on a new instance, as it did, and its result is then assigned to the old state field by field. A table that comes back as the same object is not copied.
It is skipped when the versions are equal: a stored game that is already at version 2 would otherwise be migrated twice when it moves to a module.
`static previous` is gone, since the world carries its rules.
