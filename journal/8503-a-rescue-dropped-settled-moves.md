# 8503. A rescue dropped settled moves

**Found by** an independent model that tested replays, rescues and restarts.

**How it showed.** After a rescue with heavier rules, 4 of a player's 56 settled moves had a turn, and no news named the others. The upgrade from 01a52e50 did the same with unchanged rules, since native rules had no allowances.

**Cause.** A move that is short of steps is deferred until its session sends it again, and its player's later moves are passed over. In a replay no session will.

| Option | Verdict |
|---|---|
| Count a deferred move as refused | The later moves have turns, but a settled move is still lost |
| Give every move a whole offer | A cheater's endless moves, which were cheap to put off, would take a fifth of a second each |
| **Whole offers out of 3 × 10¹² spare steps, and then the first option** | Chosen, from ABI 2 on (`replaying.rs`) |

Two first thoughts were wrong. The replay cannot end at the position of the rescue's event, because a client of one topic sees another event than members do. It ends at each topic's own event. And a rescue by the same module, which cures a desync, must get no spare steps, since it would then take moves that the players were told had been refused.

**What stays.** A plain move keeps its ordinary allowance if the rules at the base had ABI 1, or the base is the founding. [Its tries cannot be told apart](8504-a-rescue-repeated-a-move.md) there, so it may be refused as put off, with news that says so.

**Tests.** `crates/game/src/tests/rescues.rs`.
