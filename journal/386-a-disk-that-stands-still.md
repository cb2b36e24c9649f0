# 386. A peer whose disk stood still said that it was live

**How it showed.** With a real volume frozen, a member said `live` about 400 rounds after an event that it had not delivered.

**Cause.** Its state went by the rounds that it had applied. Nothing is delivered until it is synced, and up to 1,024 records may wait for that.

**Fix.** A peer times its syncs. Once a record has waited for 30 rounds it is `holding`, with the new cause `disk_stalled`. It refuses calls, and counts `rounds_behind` from its last delivery.
The first version waited 3 s whatever the length of a round, and the real case, which has rounds of 50 ms, still failed.

**Cost.** A peer whose syncs take over 30 rounds does not publish.

**Test.** The story `a_peer_whose_disk_stands_still_is_not_live_and_catches_up_afterwards`.
