# 4103. A late retry makes no second event, and a commit names its generation

**The problem.** A peer forgets a key after ten minutes, once it has 1,024 later ones. A retry after that passed for a new call, and made a second event.

**The design.** A retry carries a position from before its first call, as a look-up does. If the peer has forgotten any key since then and has no receipt, the call ends as unknown and sends nothing.
A peer notes that position by itself for each call that it took and that ended as unknown. The HTTP clients do the like for a daemon that restarts, and a page keeps its latest 4,096 keys however old they are.

| Option | Why not |
|---|---|
| Answer unknown to every key that is not marked as new, once any was forgotten | The first call of every program that picks its own keys would never be accepted |
| Remember every key for good | The table is in each checkpoint, and would grow without bound |
| Note the position of every keyed call | A peer that is behind has an old position. After a skip it would call recent keys forgotten, for good. A peer that takes a call is live |

**What is left.** Nobody but the program knows of a first call from before both it and its peer were restarted. It has to save the position with the key, as the manual says.

**Cursors.** A commit with no generation counted in the one in which it arrived, so one that was held up could move a cursor that had been deleted and made again. It is now refused. That also removed three special cases.

**Tests.** `a_retry_from_before_all_that_its_peer_remembers_is_unknown_and_makes_no_event`, `a_call_that_ends_as_unknown_leaves_its_first_position_for_the_retry`, `a_key_that_has_expired_is_known_to_be_forgotten` and `a_commit_that_names_no_generation_is_refused`.
