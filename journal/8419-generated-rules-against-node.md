# 8419. Generated rules against TypeScript's compiler and Node.js

**The problem.** The builder's faults were all of one kind, and a list of examples would only pin those that were known.

**What was done.** [A test](../bindings/node/test/builder.test.ts) makes games from enums, namespaces, classes, initial values, getters, `async` helpers and names of moves. Each that the compiler accepts must be refused with a file and a line, or give the state and the outcomes that it gives in Node.js.
The gate runs 60 seeds. With `SEEDS=500`, 282 games agreed and 199 were refused.

**The choice.** Where oxc and the compiler differ, the builder mostly refuses. Shipping the compiler inside QuickJS would be exact, but a build would then take many seconds, and every game's translation would change.
