# 8407. The cache of compiled code trusted whoever could write it

**Found by** an independent model, by reading.

**Cause.** A file's checksum has no secret, so root with a user's `HOME` would have run that user's machine code.

**Fix.** On Unix the folder and the opened file must belong to this user, be writable by no other, and be no links. Otherwise the rules are compiled again.

**Test.** `code_that_another_user_can_have_written_is_never_loaded`.
