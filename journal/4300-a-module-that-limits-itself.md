# 4300. A module that limits and resets itself

## The problem

Native rules could differ between players in ways that no guard saw, and one endless loop stopped a game for good. A trial ran rules as WebAssembly that was rewritten to count its own steps and stack. Its 45 moves, bombs included, gave the same outcome, steps and root in wasmtime, wasmi, Node.js, Chromium, two other browsers' engines and on emulated ARM.

| Also tried then | Why not |
|---|---|
| One native interpreter | With the same limits, QuickJS allowed 861 calls when built by gcc and 527 by clang |
| The whole memory as the state | 500 moves changed 2 to 3.5 MB, and no screen or patch can read it |
| wasmi in members | 432 µs for a move in JavaScript, against 40 in wasmtime |
| Leaving NaNs alone | 0/0 gave different roots on x86 and ARM |
| A larger stack | Twice the 32,768 slots fitted every engine, and four times overflowed V8 and SpiderMonkey |

The trial trusted whoever had built the module, knew one mutable global, and made a new instance after any growth of memory. A player can cause growth with every move.

## What changed

**Every peer instruments the plain file.** So there is no builder to trust, and nothing to verify. What changes a table or drops a segment is refused, since neither Rust nor Clang emits it. That leaves memory and globals to reset.

**The marks and the image lie below the module's addresses.** A second memory would be cleaner, but Safari has none. Each load and store has a constant added to its offset, which cannot wrap and costs nothing on x86. In the trial a module could write to its own marks.

**A module has 64 MiB from the start,** and `memory.size` is a global. Memory cannot shrink, so a used instance would otherwise accept an address at which a new one traps. The price is that a stray pointer below 64 MiB does not trap, on any machine.

**Written pages cost steps.** 16,384 stores make a reset copy 64 MiB, which took 11 ms for 150,000 steps. At 500 steps a page that is 1.35 ns a step.

**The count lives in a local,** and is stored around calls. A trap that the engine makes loses it, so such a trap costs the whole limit. Steps are checked on leaving a function too, or else 4,000 frames could each run a long straight tail unchecked.

**One import.** The module's nine imports become functions that call it, and it answers with a price and a result, or with -1. So a browser's side is a few lines, and never throws.

## Prices

These are the best of three runs of 50 million steps or less, on an AMD EPYC with twice as much work as cores, with a table of a million rows.

| Rule | ns a step |
|---|---|
| An endless loop in JavaScript; allocating objects | 0.09; 0.08 |
| The benchmark's move in JavaScript; in Rust | 0.24; 0.36 |
| Copying 30 MB again and again | 0.41 |
| Reading scattered rows; writing them, with hashing | 0.56; 0.82 |
| A loop of one instruction; of `get` | 0.69; 0.73 |
| Writing one byte in every page | 1.35 |
| Loads that each miss the cache | 13 |

The last is the weak spot: one such rule took 650 ms. Only the owner's module can be written that way, and a price that covered it would make every load 10 times too dear. An empty rule takes 1 µs and a trap 20 µs, so the layer adds a floor.

## Compiling

Wasmtime with only Cranelift, its cache (which [4910](4910-trying-to-split-a-module.md) replaced) and parallel compiling took 7.3 minutes of processor time to build, and 74 s on ten cores. Cranelift is built at `opt-level = 1` with no assertions in the dev profile. A Rust module of 705 kB then compiled in 0.9 s on three busy cores, and came from wasmtime's own disk cache in 40 to 70 ms.
That cache is in the user's own folder, and is trusted as the program is. The source of JavaScript rules is input and not code, so all such games share one entry.

## Tests

`wasm-smith` makes 150 modules. Each function gives the same verdict, steps and root in a new instance, a used one and wasmi, and half of the modules are also compared with what they compute uninstrumented.
A longer run found one difference from the uninstrumented module, which was the test's: the generator does not make the NaN of `f32.demote_f64` canonical, and the instrumenting does. With that mended, 3,000 modules agreed.
Generated JavaScript rules and hostile moves give one hash on a member, one that is killed four times, and two pages in Chromium. With one step added to the price of `put` in the pages, that test failed.
Firefox, Safari, phones and ARM have not run this instrumenting.
