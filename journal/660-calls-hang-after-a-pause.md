# 660. Calls hang after a pause on a narrow downlink

**Open.** No cure was tried.

**How it showed.** Simulated, once scenarios [listed no lasting contacts](540-a-newcomer-with-stale-contacts.md): in `known/short-pause`, seeds 1 and 6 of the first six had 289 and 179 calls that waited over 40 rounds.
With three listed, none of the six does. We found no part that they play, so that may be luck.

**Cause.** In seed 1 the peer that was paused says `live` a second later, and so takes calls. For the next 14 s it is 13 to 29 rounds behind, and a good part of what it receives is duplicates.

**Test.** `known_issue_such_a_peers_calls_hang_while_it_says_live_and_is_behind` in the lab's `deadline.rs`. The file keeps its three lasting contacts for the two tests that had them.
