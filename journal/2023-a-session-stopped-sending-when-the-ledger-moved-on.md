# A session stopped sending when the ledger moved on

**Who found it.** An independent model that tested the fixes of the game layer.

**How it showed.** In a rolling update, a player with an account stayed ready, and its moves and bids were never sent.

**The cause.** At version 2 a session shows its account again, with the certificate. A flag still said that it had been sent.

**The fix.** The session notes for which edition it has sent it, and forgets that once the record agrees.

**Tests.** `a_player_with_an_account_plays_on_when_the_ledger_moves_to_version_2`.
