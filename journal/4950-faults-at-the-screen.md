# 4950. Entries that no rule could use, and other faults at the screen

**The problem.** Sessions on modules had been tested mostly as their design expects. Real programs in Node.js, Python and Chromium were now killed, forked, reloaded and upgraded by the manual.

## Entries that no rule could use

A migration pays only for what it touches, so it succeeded with a plain field of any size or depth. It also succeeded with a declared table that had stayed plain, which one player's key with half of a surrogate pair causes.
Every later rule on that field failed. A move is then refused, but a timer is lost for good, so forgetting `static tables` cost a stored game its timers.

These are the largest plain fields that a move in JavaScript could read and change, to within 12%:

| Items | Count | Bytes |
|---|---|---|
| Digits | 81,800 | 164 kB |
| Short strings | 44,900 | 359 kB |
| Members with whole numbers for keys and values | 18,300 | 234 kB |
| Objects of one member | 15,000 | 168 kB |
| Lines of chat that are not ASCII | 8,200 | 287 kB |
| Records of four members | 3,700 | 378 kB |
| Fractions of 17 digits | 3,700 | 49 kB |
| Two long strings | 2 | 2,231 kB |

| Option | Verdict |
|---|---|
| A limit in bytes | No one figure fits a range of 45 to one |
| Make a field a table once it is large | Not tried. The order of keys, their limits and the screens' views would change in the middle of a game, and arrays would gain nothing |
| A lower bound of 600 steps for each item or member, and 2,100 more for each key | Chosen. It refuses about where the cheapest values fail |

An activation is refused if it leaves such an entry, unless the last module had it so. Dearer values, such as fractions, can still pass and then fail, so a rule that runs out of steps now names the largest entry that it read.

Numbers of up to 15 digits are now read and written without QuickJS's general conversions. A field then takes 47,000 prices in place of 5,000, and 52,000 negative whole numbers in place of 18,000.
A like shortcut for text that is not ASCII gained nothing.

## Other faults

| Fault | Now |
|---|---|
| Each read of `predicted` had a frame's steps of its own. With many moves waiting, one frame's reads saw different states, and Node.js kept rows of each. 31 runs of a killed program showed it | A prediction that has used its steps stands still until the next update |
| A patch has an event for each topic. A peer that took only part of 1,024 was sent all again, for ever: 43,000 events in 25 s, in nine of nine runs on busy cores | It goes on from the first that was refused |
| A game that got stuck, or met a gap or a desync, gave no `changed` for the last moves before that | The batch ends with it. Every simulated session now checks those entries |
| A process that Python had forked could write moves into its parent's outbox, and panicked when it closed the session | It can only read the final state |
| A forked process with a peer of its own never got past a pause, as after one refused call. The timer's thread was its parent's | The rules' thread keeps its own time |
| Python dropped all but 65,536 pieces of news during a wait, even after a cursor | It keeps them then |
| A closed session in Python read the next session's state | It raises `Stopped` |
| A reload lost the moves whose write was waiting for another tab's transaction. Chromium drops such a write even after `commit` | A closing page copies them to `localStorage`, and the next takes them in |
| One key with half of a surrogate pair hid the other members of its object from reads by path | Names are compared as bytes |

## What held

- 40 kills of a Node.js member that played and exported through five patches lost and doubled no move and no news.
- So did an I/O error, a kill or a full disk at each of the outbox's first calls. A move whose call had failed never had a turn.
- The last release's tutorial came across with two players, both by the manual's steps and after a refusal.
- Of 41 odd but valid JSON values, each reached a rule as JavaScript reads it, or was refused.

A changed `migrate` under the same version is still skipped. Comparing the two modules' migrations would refuse a harmless edit, and its owner would then raise the version and migrate twice.
