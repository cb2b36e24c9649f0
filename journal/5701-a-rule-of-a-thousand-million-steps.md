# 5701. A rule of a thousand million steps

**The problem.** A rule had 50 million steps, and QuickJS takes about 800 for one turn of a loop. So ordinary JavaScript that ran natively now failed, and ABI 1 would have fixed that for good.

Steps are exact. Times are single runs in wasmtime, in the dev profile, on a machine with three times as much work as cores.

| A move in JavaScript | Million steps | ms |
|---|---|---|
| Searches a grid of 30 by 30, with a `Set` of strings; of 70 by 70 | 71; 386 | 15; 84 |
| Makes and sorts 3,000 objects; 20,000 | 54; 427 | 8; 64 |
| Writes 25,000 rows; reads and changes them all | 235; 432 | 80; 213 |

| Option | Verdict |
|---|---|
| The game declares its limit | Rejected. The default would still fail, and only once a world had grown |
| Raise the limit and the pools' rates together | Rejected. The rates are what keeps members from falling behind |
| Make QuickJS cheaper | Not tried. Native QuickJS is only some times faster, and the gap was twentyfold |
| **Twenty times the limit, at the same rates** | Chosen |

## What else had to change

**The pools.** Each held four whole rules and rationed below half, which would have been a burst of 12,000 million. Each now keeps its floor where it was, and holds twice that and one whole rule.
So a cheap move is offered what it was, and the burst is 4,500 million, of which cheaters can take 3,300. That is 0.3 to 1 s of JavaScript, once. Each topic has such a burst, so a game with many topics and a move that a player can make endless lags for longer.

**The rest.** A key whose move was cut short rested for 2 s, in which a busy world's common pool gains about 580 million. One key could thus have kept it short of a whole offer for ever, and with that the timers' backlog.
A key now also rests three times as long as the pool takes to regain what it wasted.

Timers in the backlog still wait for a whole offer, which now takes 2 s to gather and not 0.1. Two backlogs, for light and heavy timers, were considered. A flood of light ones would starve the heavy, and each player's order would have to hold across both.
The pool is mostly high while the backlog waits, so fewer timers enter it.

**Predictions.** A move is run again on every final state until its turn, so an endless one would have slowed its own player's game. A prediction now gives a move 250 million steps, and a member's frame 30 million, after which the engine's thread takes it over.
A page runs its rules on its main thread, so a heavy rule there is a long frame.

## No field outgrows the rules

A plain field could grow until every rule that touched it failed, even one that would have made it smaller.

| Option | Verdict |
|---|---|
| A limit in bytes | Rejected. A byte takes from 22 steps to over 70,000 |
| Estimate each written value's price | Rejected for rules, since an estimate from above would refuse most large values, and one from below cures nothing |
| **A rule that has taken half of its steps cannot make an entry of over 2 KiB larger** | Chosen. It measures the real price, in any language |

The first threshold was 500 kB, from the dearest value then known. The test found that a list of `1e300` takes 470,000 steps an item, so 13 kB could stop a game.
Nearly all of that was reading, so a rule could write more than any could read. Numbers are now read by QuickJS's own `js_atod` and not by the C library: `1e300` takes 146,000 steps to read and write back, and a square root 9,700 in place of 12,600.

A migration need not touch an entry, so an activation is still judged by an estimate from below, against half of a rule's steps. That now counts long numbers at 6,000 steps and bytes that are not ASCII at 200.
It can still pass a field of some thousands of numbers with exponents in the hundreds. A rule that then runs out of steps names the field.

**Tests.** `a_move_has_the_steps_for_ordinary_searches_and_sorts` and `no_field_grows_until_rules_cannot_use_it` in `crates/script/tests/rules`, and the last two in `crates/game/src/tests/allowances.rs`.
