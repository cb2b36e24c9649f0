# 217. A first `host` that was interrupted could not be run again

**How it showed.** Every later start said that `world.toml.owner-key` exists, or that the world's file was not whole (real daemons: 5 of 239 kills, 5 of 237 I/O errors).

**Cause.** The owner's key and the file are written one after the other, and a failed mark was left half written.

**Fix.** `host` sets aside a key that has no world, and a mark that fails to be written or synced is cut off again. The next start finishes a founding that lacks its mark. `world new` still overwrites nothing, and says what to remove. A power cut that tears the mark's one write was not tried.

**Tests.** `a_first_host_that_died_between_the_owners_key_and_the_worlds_file_can_be_run_again`, and `sweep.py first`.

**Cost.** None.
