# 222. `murmuration id` stamped a restored folder as new

**How it showed.** By reading: in a restored folder with no `identity` it wrote a fresh stamp, and with the key put back the old log passed for the original.

**Cause.** The stamp named neither a key nor a log.

**Fix.** It names both, and no key is drawn beside a log that has records.

**Tests.** `a_log_is_refused_without_its_key_and_is_the_original_again_with_it`.

**Cost.** None.
