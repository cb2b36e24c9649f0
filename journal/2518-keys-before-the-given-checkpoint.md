# 2518. A peer that lost its log did not look for its keys

**Found by** an independent model that checked a recorded load against the promises, on real daemons.

**How it showed.** For ten minutes every retry got 504, although all other peers had the rounds. The retry after that made a second event.

**Cause.** Witnesses advise a start that is early enough for the asker's keys. But the file `way-back`, a ticket and `--trust` each give a recent checkpoint, and a peer with no history took that. And a peer that could not judge keys took them all for new once the forgotten ones had expired.

**Fix.** If the given checkpoint has forgotten honoured keys of this peer, it starts from an earlier one that this names by its hash, and halves the way back whenever nobody serves that. The replay is vetted as any other, and the peer stops as `diverged` if it does not lead to the given checkpoint. A key that got 504 for blindness stays unknown for as long as it is retried.

**A cure that failed.** The first form dated retries by world time. That stands still at a peer that is cut off, so an independent model that tested the fix saw a key double after a cut of over ten minutes. They are now dated by the peer's timer.

**Other design.** Taking the witnesses' advice needs most of them to answer, which the way back does not.

**Cost.** Such a peer replays up to ten more minutes of rounds, and for those it relies on their councils and its witnesses until it reaches the given checkpoint. A key that was never used, and is retried without a pause, stays unknown until it is published as new.

**What is left.** The doubted keys are kept in memory, so a restart after the ten minutes forgets them.

**Test.** `an_empty_disk_finds_its_keys_before_the_checkpoint_that_it_was_given`, `a_retry_never_becomes_a_new_event_by_outlasting_its_key`, `nor_does_one_that_goes_on_through_a_long_cut` in [`keys.rs`](../crates/core/tests/stories/keys.rs).
