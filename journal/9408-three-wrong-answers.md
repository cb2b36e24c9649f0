# 9408. A denied key, a false `ready` and a refused page

**Found by** independent models, as [8701](8701-wrong-answers-that-stay-open.md) says.

| Fault | Fix | Cost | Test |
|---|---|---|---|
| The directory in which a key was made said `never` of a deployed copy's event | A key counts as new only in the process that drew it | After `murmuration id`, a keyed call is unknown until the peer has joined, where it was refused | `the_folder_in_which_a_key_was_made_denies_no_event…` |
| The API said `ready` while the game waited for its program to take news | It says `joining`, with that reason, until the game has run out of work again. A new kind of wait would have broken programs that match on `Wait` | None | `the_status_is_not_ready_while…` |
| A page of a topic on a slow line ended with `checksum_needed` once its host was moved | The game takes that for a gap, and fetches the snapshot again, now that it has the module | A second download | `a_page_of_a_topic_on_a_slow_line_enters…` |

Letting a client resume at any bare place that it had handed out was the sketch. It would play a lost run's state on, if the host was restored in between.

A program that saves the place of a topic's snapshot is still refused there ([2662](2662-a-clients-own-place-was-refused.md)).
