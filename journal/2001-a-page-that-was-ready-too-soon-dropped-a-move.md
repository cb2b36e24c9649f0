# A page that was ready too soon dropped a move

**Who found it.** An independent model that tested the clients.

**How it showed.** A page with a long replay, or at a gateway that lagged, made a move. It was reported as taken or as forgotten, and never had a turn.

**The cause.** The move was numbered from an old state, below the player's true last move, and every number up to the last counted as settled.

**The fix.** [A move has its identity from when it is made](2000-a-moves-identity.md). One that is overtaken is sent again in a later lap. A page is also no longer ready while its client reads on after a cut inbox.

**Tests.** `no_copy_of_an_outbox_doubles_or_reorders_a_move_or_reports_a_false_outcome`.
