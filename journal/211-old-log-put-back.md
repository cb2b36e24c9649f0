# 211. An old log that was put back was trusted

**How it showed.** A peer ran with a new log, and then got its old one back. It had forgotten a vote, and said `is_copy: false` (real peers, 4 of 4).

**Cause.** The stamp compared only segment numbers and lengths, and a new log starts at 1.

**Fix.** Each header has a lineage, drawn when a log begins, is cut or is found to be a copy, and the stamp names it. Numbering a new log past the old one, or naming the segment's salt, misses a restored log that ran on and was swapped for the longer one.

**Tests.** `a_log_that_is_put_back_after_another_has_run_is_taken_for_a_copy`, and `a_log_that_was_restored_and_ran_on_is_not_mistaken_for_the_longer_one_that_it_replaced`.

**Cost.** A start as a copy, and a repair, each begin a segment.
