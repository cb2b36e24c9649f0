# A second device replaced a sealed bid

**Who found it.** An independent model that tested the game layer.

**How it showed.** An account bid 90 on one device and then 5 on another, and the rules got 5. By reading, a device could also bid under its bare key and claim its account after the reveals.

**The cause.** The tally was by key, and accounts were looked up when it ended.

**The fix.** The record notes the account at the commitment, and ignores that account's later ones. They stay out of the seed too, or withholding one would be a second roll.

**Tests.** `a_second_device_that_cheats_changes_neither_its_accounts_bid_nor_the_seed` and `a_bid_counts_for_the_account_that_its_key_had_when_it_committed`.
