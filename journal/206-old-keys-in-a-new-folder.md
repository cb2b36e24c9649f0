# 206. Old keys in a new folder were taken never to have run

**How it showed.** After `murmuration id` in a new folder, with the old `identity` copied in, a look-up said `never` of a delivered event, and `--found` founded again (real peers, 4 of 4 each).

**Cause.** "Never ran" was a property of the folder, and not of the key.

**Fix.** The stamp names its key, and says nothing of any other. A marked world file now refuses even a founder that never ran. A first cure kept the key's fingerprint in a file of its own, which could be lost or copied apart.

**Tests.** `a_key_that_is_put_into_a_new_folder_does_not_deny_its_events`, and `a_stamp_vouches_for_no_other_key_and_no_other_log_however_long`.

**Cost.** The stamp's format changes. A machine that goes back to a snapshot from before its first run is noticed only with a counter file.
