# 9407. A client's retry came before the round that was saved with its key

**Found by** an independent model that tested retries ([8701](8701-wrong-answers-that-stay-open.md)).

**Cause.** After its host went back to a backup, a retry was delivered in an earlier round than the program gives to `recall_key`. The next run looked only from that round on, and made a second event once the world had forgotten the first.

**Fix.** A client signs no event for a recalled key before the round that it was recalled with. The call waits if that is near, and otherwise ends as unknown. So the program's round is true of every event with that key.

Distrusting every saved round in a world that was ever restored would have made all its late retries unknown for good.

**Cost.** Such a retry is unknown until the world has made up the rounds that it lost. A program that saves the lesser round, as a page does, goes on at once.

**Test.** `a_late_retry_makes_no_second_event_after_the_host_has_gone_back_to_a_backup`. As an expected failure it required the first retry to be delivered. It now requires that exactly when the saved round has come.
