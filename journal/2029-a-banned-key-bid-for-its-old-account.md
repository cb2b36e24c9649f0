# A banned key bid for its old account

**Who found it.** An independent model that tested the fixes of the game layer.

**How it showed.** A key was banned and let in again. Its first event was a commitment, which counted for its old account and shut out that account's own bid.

**The cause.** An event was counted for the showdowns before its key's void account was dropped.

**The fix.** The account is dropped first.

**Tests.** `a_banned_keys_bid_does_not_count_for_its_old_account`.
