# 9507. A reader was told `lost` although a member had the events

**Found by** the model that wrote [7500](7500-a-gap-that-is-not-final.md).

**Cause.** A search asked its links, its contacts and eight other members. In a world of over 48, a single holder outside those was found only by chance.

**Fix.** Before a search for a reader or an archive passes over a stretch, it asks up to 256 more members for its first round and their next checkpoint, 32 at a time (`sync/canvass.rs`). Up to twelve become sources. The next search goes on with the next 256. Earlier releases answer those requests.

**A wrong first try** asked only for the next checkpoint. For a world's first stretch, its holder then gives the same answer as a peer whose log begins after it.

**Why not all.** Every peer that has been away for longer than the retention meets a true gap. Among 10,000, each would wait for minutes and dial every member.

**Tests.** `a_reader_gets_history_that_only_one_member_of_many_has…` has 100 simulated peers. `a_search_gets_behind_a_hole_at_the_start_of_its_ledgers_list` is the first run of the code of [8315](8315-history-behind-1024-checkpoints.md), on 1,300 made-up checkpoints.

**Cost.** In a world of over 48, a true gap comes later: by eight round trips with their handshakes, or by up to 16 s if no member answers (computed). Peers with no reader ask no more than before.

**What is left.** Events that no checkpoint proves: those [after a holder's last one](8303-a-stretch-with-no-end.md), and those behind 1,024 checkpoints that nobody has. Only their certificates could vouch for them, and an ended council can sign any old round. To deliver them would trade a gap, which a program can see, for a false event, which it cannot. A ledger that commits to every checkpoint would cure the second case for future history.
