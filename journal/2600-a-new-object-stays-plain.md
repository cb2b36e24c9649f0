# An object that a rule had just stored was no plain object

**Found by** independent models that tested the fix of [2100](2100-a-move-that-names-proto.md) on real programs. With frozen cards, `deck.indexOf(CARDS[0])` was -1, so `splice` removed the wrong card. A sealed unit lost a later change, setters were bypassed, and `util.isDeepStrictEqual` saw a hidden key. A grid of 4,096 by 4,096 took 74 s and 4.2 GB. Commit 427adc4f had none of these.

**The cause.** Each new object was altered to act as a stored one, with accessors, another prototype and sorted keys. One that could not be altered got a stand-in. Three rounds of patches each made new differences.

**The fix.** A new value stays the rule's own object, untouched, until the rule ends. It is then checked and copied once.

| Question | Answer, and what was weighed |
|---|---|
| Key order | That of plain JavaScript, which is the same in every program and is what 427adc4f had. Sorting in place changes the rule's own variable, and the bytes of its copies |
| One object in two places | It is shared until the rule ends, and then copied for each |
| Undoing | Only changes to older objects need notes, since undoing those drops every new one |
| A constant that is stored and then changed | Every part of a value is noted when it is stored, and put back afterwards. Each read from the state looks for new parts, up to 10,000 fields and items, since a loop that fills a grid would otherwise be quadratic. Freezing what was stored would fail its second use in one program only |
| A frozen constant | A change throws, as in plain JavaScript. It cannot both be writable and keep its identity |
| A player named `constructor` | Only a rule that meets such a name, in its move or in the state, gets a prototype that hides that name. A null prototype for all would break `hasOwnProperty` and `isDeepStrictEqual` in every rule |
| A migration | `old` must be plain for `structuredClone`, so nothing sees an assignment to it. The migration first runs behind proxies, only to note its constants, for up to 50,000 objects |

**Still open.** A rule can add a constant to a new object and change it before the state is read again. Nothing can then know its old contents, just as if the rule had changed the constant directly. Commit 427adc4f has that too. The accessors did see it, so this is the price of plain objects. The expected failure is "a constant that a rule changes before the state has seen it…".

**The cost,** of rules alone in one process, in one run each on three cores of a busy machine:

| | 427adc4f | Now |
|---|---|---|
| 5,000 times `shift()` on 10,000 new objects | 16 ms | 54 ms |
| A grid of 4,096 by 4,096 | 1.2 s, 373 MB | 1.2 s, 493 MB |
| A million small objects | 0.8 s, 224 MB | 2.1 s, 356 MB |
| A migration that changes each of those | 1.2 s, 402 MB | 5.1 s, 691 MB |
| A rule that stores a small object | 3.5 µs | 15 µs |
| A rule that changes a number | 2 µs | 11 µs |

**The tests.** `bindings/node/test/plain.test.ts` plays generated rules on plain objects, and on a running, a predicted and a restarted copy. It passed 2,000 seeds, and the gate runs 100. Two older tests demanded sorted keys and a writable frozen object within the storing rule. They now demand what plain JavaScript does.

What is still open has an expected failure, "a new object keeps its prototype…" in `bindings/node/test/state.test.ts`.
