# 9406. Moves under the first topic's two names, and unsent moves at closing

**Found by** the models that wrote [8212](8212-the-first-topics-two-outboxes.md) and [2000](2000-a-moves-identity.md).

**The order.** The files' times could only put one file's moves before or after the other's. An outbox now numbers its new moves past those of any file that may be its namesake. The numbers then give the order, however often the name changes, and absorbing merges by them. An independent model then showed that two files of 82cbe12b, whose numbers are unrelated, came in either order. Those go by their times, which holds unless a session ends before it has loaded.

**Unsent moves.** A move that was made while the game was ready, and was unsent at closing, ended as forgotten after 256 sessions elsewhere. Closing a file now stores such moves as [early](8207-a-first-move-on-a-new-device.md), at the cost of one rewrite.

**What stays.** After a crash, or in a page, nothing says that the move was unsent, and such a move is reported as forgotten. A mark that is cleared before each send would cost every move a second sync. The log cannot answer either. A game that replays it already gives the move a later lap at each of its key's turns, so the loss needs a skip to a snapshot, which a peer makes when it lacks those events or is far behind.

**Tests.** `the_moves_under_the_first_topics_other_name_keep_their_order`, now seeded, and `a_move_that_is_unsent_when_its_file_is_closed…`.

**Open.** The outboxes of `82cbe12b` are ordered by their files' times. An independent model that tested this found that a session which ends before its game is ready rewrites one of them, so that it passes for the newer. Moves then came as 4, 5, 6, 1, 2, 3 for all of eight players. The order would have to be stored at the first opening.
