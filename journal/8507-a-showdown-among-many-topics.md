# 8507. Among many topics, a showdown could not close

**Found by** an independent model that tested the game layer.

**How it showed.** In a game of 1,024 topics, ten sealed values of 936 bytes made the closing rule fail as it wrote 13 bytes. Its timer was gone, and the deposits with it.

**Cause.** Bidders pay in advance for reading the result. Those steps were added to the rule's, but they still counted as the half after which no large entry may grow, and among 1,024 topics 8 bytes are large.

**Fix.** From ABI 2 on they do not count towards that half (`Limits::prepaid_steps`).

**Test.** `among_many_topics_a_showdowns_result…`.
