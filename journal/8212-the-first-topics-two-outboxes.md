# 8212. A move overtakes earlier ones in the first topic

**Found by** two independent models, which tested the game layer and the clients.

**How it showed.** One session named the first topic and left moves unsent. The next took it by default, and its new move was applied first.

**Cause.** The two names have two files. Only the loaded game can tell that they are of one topic, and the other file's moves then went last.

**Fix.** Moves must stay in the order of their IDs, which the program already has. So an outbox that finds another file leaves IDs free as it opens, and absorbs into that room. The files' times decide whether its own early moves go before or after.

**What is left.** Three sessions in a row that change the name, and each end before the game has loaded, can still be put in another order.

**Test.** `the_moves_under_the_first_topics_other_name_keep_their_order`.
