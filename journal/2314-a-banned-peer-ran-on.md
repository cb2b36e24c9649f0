# A banned peer ran on, and advised a recovery

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** A player that was banned while away, or restarted just after its ban, held for good and blamed the world.

**Cause.** The driver waited for its standing to change, so it missed a ban that its log had at the start. It also believed refusals only from the contacts given for that start.

**Fix.** A barred peer leaves whenever it is barred. It believes its lasting contacts too. Any other peer's refusal shows in the status in place of the advice, and blocks a recovery until that peer is named.

**Cost.** A lying lasting contact can stop a peer that hears nobody else for 10 s.

**Test.** `a_peer_that_is_started_after_its_ban_stops_and_says_why` and `roll_calls::a_peer_that_is_turned_away_says_so_and_neither_advises_nor_takes_a_recovery`.

A ban in its own log also kept a player from starting after a recovery had given that ban up. [2850](2850-a-bar-in-a-peers-own-log.md) has the cure.
