# Allowances of steps

**The problem.** A rule that uses all its 50 million steps takes 7 to 70 ms, so 20 such moves a second can make every member fall behind. Keys may be free, so a limit for each account is not enough. And honest load must fit: the benchmark's move takes 86,000 steps in JavaScript and 39,000 in Rust, and one player may make all 2,000 of a second.

All but the last two of these were reasoned through and not built.

| Option | Why not |
|---|---|
| An equal share for each account | A cheater dilutes it with keys. Among 10,000 players it is also under one move a second |
| Shares by seniority, falling as 1/rank | Nobody can dilute them, but the 10,000th player gets about 2,000 steps a second |
| One pool, first come first served | Twelve bombs a second empty it for everyone |
| Refuse a move that is over its allowance | An honest burst would get outcomes that depend on load |
| Try a short timer again on a ration, with doubling delays | Built first. It scrambles the order of timers that fall due together. And each leftover bomb burns a ration at every try and never gets a whole offer, so they drain the pool for good |
| **Rationed pools, credit, and putting off** | Chosen |

**The design.** A pool that is under half full offers each rule a 256th of what it holds. With m rules in a round, each taking all that it is offered, the level falls by e^(−m/256) and then gains 50 million. For m = 200 the last rule is still offered 165,000 steps, of which the layer takes 20,000. So it takes a flood of events, and not of keys, to hold up a usual move.
Heavier moves also have their account's credit, which a new key lacks. A move that runs out of a reduced offer has no turn, and its session sends it again with a smaller window. A timer is tried on a ration once, and then waits for a whole offer in a queue that takes players in turn.

**The rates.** A step usually takes 0.1 to 0.3 ns, and up to 1.4 in a rule that is all copies and calls of the host. So 700 million a second is a fifth of a core, and at worst one. A module that is written to miss the cache at each load takes 13 ns a step, but only the owner can write that.

**On real peers,** on a busy machine, one key published 500 endless moves a second at a host with JavaScript rules. The host's own cheap moves took 102 ms at the median, against 101 before, and both peers together used 0.18 of a core. With no cheater, 20,000 moves made at once were all taken in 4.4 s.
But a move of about 8 million steps waited 8.3 s for its credit, since that one key kept the common pool empty. So a key whose move was cut short now rests for up to 2 s, in which the pool refills. That was tested only without a network, and a cheater who paces its moves gets round it.

**What is left.**

- A cheater with hundreds of aged keys can keep both pools low, and so hold back moves and timers of over 140,000 steps. No rule can tell its keys from players'.
- A member's `joined` and `left` cannot be put off without breaking their order with its moves. A forged activation or certificate costs a signature check.
- A client sees one topic, so each topic has its own pools. An equal share among 1,024 would be six moves a second, so the shares stop at a 16th, and the bound grows with the topics past 16. [7400](7400-topics-share-the-world.md) replaced that.

**Tests.** `crates/game/src/tests/allowances.rs`, with `known_issue_cheaters_with_many_keys_hold_back_a_heavy_move`.

## Allowances in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### Allowances

Steps are rationed in world time, alike at every peer. A move in JavaScript takes about 100,000, and one in Rust about 50,000.

| Pool | Steps a second | Pays for |
|---|---|---|
| Common | 500 million | Any rule. Once it is down to a second's worth, it offers each rule a 256th of what it holds |
| Reserve | 150 million | What the common pool does not offer, up to the account's *credit*. That grows by a million a second from when its key is first seen, to 1,000 million |
| The world's | 50 million | The same for timers that go back to `start` or a migration. Any other timer is charged to the player whose move began it |

A rule that runs out of a reduced offer is **put off, and not refused.** A session sends its move again, more slowly, and a timer waits for a whole offer, in turn with other players' and ahead of its own player's later ones. A move that was published with no session is refused instead, and `POST /v1/moves` then makes it again for about 20 s. A key whose move was cut short rests for 2 to 8 s, or less if it was offered little.

- In a game with no topics, however many keys cheaters have, moves and timers take at most 700 million steps a second, after a burst of 4,500 million. That is about a fifth of a core for usual rules, and a whole one for rules that mostly copy memory.
- Nobody can spend another account's credit. It can be used in full while under 150 accounts keep overspending.
- While no round of 100 ms has over 200 rules, a rule of up to 140,000 steps is never put off. Heavier rules can be slowed to their account's credit by one cheater, and held back for as long as cheaters with hundreds of keys go on, so use certificates among strangers.
- The `joined` and `left` of members, and signature checks, are never put off. Only the world's rates of joins and of events bound those.
- Each topic has its own pools. Up to 16 topics share the rates equally, and with more each has a 16th. Each has its own burst.
