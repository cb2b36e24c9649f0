# 8217. A late retry makes a second event

**Found by** three independent models, which tested the limits and the core, and checked a record. One form was a known issue ([4103](4103-late-retries-and-commits.md)).

**How it showed.** A key was retried over ten minutes and 1,024 keys after its event, and was delivered again. That happened with no `after`, also with no restart. It happened with an `after` if over 65,536 keys waited for a retry, or if that position was of a history that had been given up.

**Cause.** A dropped key left no trace. Only the caller's position could show that it was old, and the table of those positions had a bound and no history.

**Fix.** The core keeps the hash of each key whose receipt it drops. A call or a look-up with such a key is unknown, unless the call is marked as new. A key in doubt for which the table of retries has no room goes there too. The driver appends the hashes to `DIR/spent-keys`, and syncs that before the next checkpoint, since the log gives them again until then.

[7502](7502-other-wrong-answers.md) rejected this because the file grows and a lost disk forgets it. It is now bounded, and a lost disk is no worse than before.

| Option | Why not |
|---|---|
| Keep the position of every accepted call | It fills the very table that overflowed |
| Keep every hash, in an index on the disk | Each keyed call would wait for a read |

**What is left.** A retry with no `after` can still double after 2,097,152 later keys, or at a peer that has lost its folder and cannot replay that round. Nothing in the world remembers the key then. That is `known_issue_such_a_retry_repeats_its_event_once_the_spent_keys_are_lost`.

**Tests.** `a_retry_that_says_nothing_of_its_first_call_makes_no_event_however_late_it_is`, which was an expected failure, and `a_key_that_was_dropped_before_a_restart_makes_no_second_event`.

**Cost.** Eight bytes of disk for each plain key, up to 32 MiB, and up to 66 MiB of memory. To load that many took 0.23 s. Both were measured on the table alone, with random hashes. A checkpoint waits for one more sync if keys have been dropped since the last. A program can no longer use a key again after ten minutes, unless it marks it as new.
