# A page that loaded during a showdown lost its bid

**Who found it.** An independent model that tested the clients.

**How it showed.** A page was reloaded after a checkpoint and a snapshot. It revealed nothing, and then waited for good.

**The cause.** It was given only the events since the checkpoint, and the snapshot had no commitments.

**The fix.** [Snapshots have the tallies](2013-a-showdown-that-outlived-the-log-stopped-every-game.md). After one of the first edition, a page reads again from where the showdown opened.

**Tests.** `each_accounts_first_bid_counts_and_a_snapshot_is_all_that_a_player_needs_to_reveal_it`.
