# A move had two turns through two recoveries

**Found by** an independent model that tested the game layer. It saw that once, and did not trace it. The cause below was found by reading, and may not be the one that it met.

**The cause.** A move has its turn, and a recovery gives that up before the session hears of it. In the new history another session of the key overtakes the move, so it takes its next lap. A second recovery goes back to the first history. The outbox looked only for turns from the move's present number on, and sent it again.

**The fix.** A move's fate counts every lap of its identity. A session also judges all its moves anew whenever it loads a state.

**The test** is `a_move_that_was_overtaken_in_one_history_has_no_second_turn_in_another`, which is simulated.
