# 297. Revoking a player twice

**How it showed.** In simulation, a second revocation of one player had every peer take its links again for 7 s.

**The cause.** Each revocation began the time in which a member keeps its links, so that it can see its last rounds.

**The fix.** Only a player that is on the roster gets that time. **Test:** `revoking_a_player_again_does_not_let_it_back_in`. **The cost** is a change in how sealed rounds are applied.
