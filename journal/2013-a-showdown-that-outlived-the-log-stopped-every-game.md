# A showdown that outlived the log stopped every game

**Who found it.** An independent model that tested the game layer.

**How it showed.** The log turned over during an auction, every player restarted, and all waited for a snapshot that nobody could compute.

**The cause.** A snapshot had a showdown's terms and not its commitments.

**The fix.** The record keeps the tallies, and snapshots of [the second edition](2010-the-second-edition.md) have them. That costs about 200 bytes for each small bid while its showdown is open.

**Tests.** `each_accounts_first_bid_counts_and_a_snapshot_is_all_that_a_player_needs_to_reveal_it`.
