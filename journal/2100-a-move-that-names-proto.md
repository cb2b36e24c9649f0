# A move that names `__proto__`

**Found by** an independent model that tested the packages in browsers and libraries. One move set `Object.prototype.error`. Every Node.js member exited and every page's calls failed, again after each restart.

**The cause.** An object that the running rule had stored was given back with no proxy, so it still inherited. The packages then found the inherited `error` in each answer.

**The fix.** Such an object is *borrowed* until the rule ends: it gets a prototype that has nothing and that sees each new key, and is then put back as it was. No proxy can see a rule's local `{}`, so after each rule the shell also compares every built-in object that a chain of keys can reach, restores it, and fails the rule.

| Not chosen | Why |
|---|---|
| A proxy for the new object | `(a[x] ??= {})[y]` uses the object itself, and `this.bids[0] === bid` would silently turn false |
| A copy at once | The rule's own variable would no longer change the state |
| Freezing the built-in objects | It breaks other libraries in the program |

Putting the object back also cured a fault that nobody had reported: a rule that stored a constant and changed it through the state changed the constant, until the next restart.

**A fault of the fix.** Sorting a borrowed object's keys changed the bytes of `{ ...it }` in a snapshot, so an updated game split from an old one although their states were equal. A model that tested the fix found that. A symbol that a spread copies now carries the first order. A copy by `structuredClone` or `Object.entries` is still saved sorted.

**The cost,** with all the fixes of 2100 to 2116. Each package's `bench/load` ran on one real peer with 100,000 entries and prediction, at 2,000 moves a second, alternately, on three cores of a busy machine. The old native half was a release build and the new one a development build, which overstates the cost. Every run kept up.

| µs | 427adc4f | With the fixes |
|---|---|---|
| A move in Node.js | 104, 113, 126 | 182, 210, 275 |
| A move in Python | 172, 180, 219 | 251, 337, 374 |
| A rule alone that changes a number, in Node.js | 5.5, 6.0, 6.9 | 16, 17, 17 |
| The same in Python | 9, 11, 11 | 13, 18, 26 |
| A rule alone that stores a small object, in Node.js | 6.2, 5.5, 5.6 | 28, 31, 33 |
| The same in Python | 14, 18, 19 | 34, 50, 69 |

The look at the built-in objects takes 9 µs of each rule. Python's moves were measured while `play` still held signals, which it no longer does.

**What an independent model that tested the fix found.** A move could write to the prototype of borrowed arrays, or delete an accessor of `Object.prototype`. A sealed constant, or one that was put in an existing slot of a new array, stayed changed. The watch on the game's class failed a rule that built a static table, but only where the screen had not built it first. Each is mended and tested.
Each slot of a borrowed array is now an accessor, so storing an array costs about 2.6 µs an item: 26 ms for 10,000.

**The test.** "any name is an ordinary key…", "a move that writes to a built-in object…" and the property test, in `bindings/node/test/state.test.ts`.

**Replaced.** Borrowing by accessors made further faults, and [2600](2600-a-new-object-stays-plain.md) has what took its place.
