# A recovery dropped a player's account

**Who found it.** An independent model that tested the game layer.

**How it showed.** After a recovery, a player's claim belonged to its bare key, while its session named the account.

**The cause.** The proof was sent once, as a move, and was settled in the history that was given up.

**The fix.** A session compares the record's account with its own before it sends anything, and shows its certificate outside the outbox if they differ. A first move thus waits for one more delivery.

**Tests.** `a_player_shows_its_account_again_after_a_recovery_has_given_that_up`.
