# A game was told a time that was on no disk

**Found by** an independent model that tested the promises which nobody had checked, on real daemons.

**How it showed.** A follower told its game the time 51,300, and was killed and started again. After a recovery, the next event had the time 33,000, with no gap or error.

**Cause.** A peer that casts no vote kept empty rounds in memory until they filled a page, and told their time all the same.

**Fix.** Once a stream asks for the time, the log syncs what it holds, and from then on syncs each round before it is delivered.

**Cost.** In a quiet world such a follower syncs with each batch of empty rounds, as a voter does.

**Limit.** A place holds no time. A reader that goes on at another peer, or at one whose log was lost, is still not told of a wake-up that a recovery gave up.

**Why the peer cannot tell it.** Two readers have read the same last event. One has then had a wake-up that was given up, and the other has not. Both have the same place, and the new peer has met neither, so it answers both alike.
To refuse that place would be false for the second, and for every reader that has gone back as it was told to, since `stands` is that very position. So a cure needs a place that holds a time:

| Where | Why not |
|---|---|
| A fourth part | `Bookmark` is a released struct with three public fields, which games build and store in their own saves, and its text has a released bound of 52 bytes |
| In the checksum | Peers of 427adc4f would answer `given_up` to a true place, and others would have to try every round since the last event |

This is an argument, and no cure was built. One exists for a release that may change what a place is.

**Tests.** `a_follower_that_is_killed_still_has_the_rounds_whose_time_it_has_told`, and `known_issue_a_reader_that_changes_peers_is_not_told_that_its_wake_up_was_given_up`.
