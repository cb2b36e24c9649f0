# Two tabs confirmed moves that never happened

**Who found it.** An independent model that tested the clients.

**How it showed.** Two tabs of one player on `http://` made five moves each. All ten were reported as taken, and the world had five.

**The cause.** Both tabs went on from the player's last number, so each took the other's turn for its own.

**The fix.** [A move has its identity from when it is made](2000-a-moves-identity.md). Each tab also adopts the moves that the other has stored, so that neither overwrites them. Two tabs that move at once overtake each other, which costs a delivery time each time.

**Tests.** `no_copy_of_an_outbox_doubles_or_reorders_a_move_or_reports_a_false_outcome`.
