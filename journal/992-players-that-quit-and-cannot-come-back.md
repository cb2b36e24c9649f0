# 992. Players that have quit cannot come back while most lasting contacts are gone

**Open. No cure is possible that does not let such a player be misled.**

**How it showed.** With real processes (`audit/ordeal seated_contacts`, seed 9404), two of three lasting contacts left for good. The third and another voter quit politely, and were started again with their disks.
Both held as `lasting_contacts_silent` for all of 90 s, while the other two played. The rest of this entry is simulated.

**Cause.** A peer that has left is no voter, so no world waits for it, and it waits for most lasting contacts as any guest does ([622](622-a-timeout-that-turned-into-belief.md)).
For the lasting contact that came with [861](861-members-that-asked-no-witness.md): at `b5b0f19` it gets back in, and the other player does not. It then went on with proofs alone after 3 s, and a lying founder could mislead it.

**Why no rule lets them in safely.** The player's log ends with a council C, and shows that two lasting contacts have left. Take two worlds. In one they are gone for good, and C is honest.
In the other they have come back, as a lasting contact does after every restart, and are out of reach. C has ended, and its seats serve a history that they have made up. If the third lasting contact is not the player, it is one of them.
The player has the same disk and gets the same messages in both, for as long as the network likes. So a rule that lets it in misleads it in the second world, in which most lasting contacts are honest and the sitting council is too.
A voter that was killed takes that risk because the world may hold for it. Nothing holds for one that has quit.

| Cure | What came of it |
|---|---|
| A peer with a vote key goes on after 3 s, whether or not it has left. Built | It delivered a made-up event |
| Lasting contacts that its own log does not have on the roster do not count. Built | The one that was left lied, and it delivered a made-up event. Nor did it let these two players in, whose logs have none left |
| More seats of its last council than may lie confirm the replay | Those are the liars of the second world. The bound on liars holds only while a council sits |
| The same, if that council is recent | Nothing in a log says how long ago it ended, and the liars choose how long their history is. A stamp from the wall clock would help only a player that is back within seconds |
| The lasting contact counts itself | It does. That is one of three |

**What works.** A fresh ticket from any peer that plays, or a world file that lists peers which run.

**Tests.** In [`old_councils.rs`](../crates/core/tests/stories/old_councils.rs): `known_issue_players_that_have_quit…` is the first world, and `the_seats_that_a_player_left_behind…` the second, which fails with either cure that was built. `a_fresh_ticket_or_a_new_list…` follows the advice.
