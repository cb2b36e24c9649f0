# A screen's view of the state, and a page's engine

## The view

The state now lives in the layer, and programs read it as `session.state`.

| Option | Why or why not |
|---|---|
| Copy it all, and apply each change | Loading a million rows would stop the screen, for rows that it never draws |
| Ask the layer at each property read | Each read would parse its entry again, and no value would keep its identity |
| Fetch an entry at its first use, and forget it on `changed` | **Chosen.** An unchanged row stays the same object, which is what drawing libraries compare |

Only the last was built. Node.js prints a proxy's target and never asks its traps, so the target has an `inspect` hook.

## The page

A page validates and instruments a module with the same Rust as a member, and the same Rust answers its calls. JavaScript only compiles, instantiates and copies bytes.
A trial with a second host in JavaScript agreed with wasmtime, but it would have had to repeat the store and every price.

That has a price: with the store and the new layer, the package grew from 595 to 948 kB with gzip, also for pages with no game. Of that, the validator takes about 87 kB, and the instrumenter with the store about 60. A second file, loaded only by a session, was not tried.

Compiling is synchronous. Chromium allows that up to 8 MiB, which no instrumented module may pass, and it compiles each function at its first use.
A worker would keep rules off the page's thread, but `predicted` must answer within its call.

Only a `WebAssembly.RuntimeError` is a rule's own trap. An engine that runs out of stack or memory throws something else, which stops the game with no outcome.
One case looks the same as a rule's trap: the package's own WebAssembly traps while it answers a call, as when the page is out of memory. Its cell is then still borrowed, and that ends the client.

A test that spoils one write in a page found a gap in the audit of a topic. It played again from a pointer that was older than the fault, and so matched the sealed section.
It now also requires those events to give the game that followed.
