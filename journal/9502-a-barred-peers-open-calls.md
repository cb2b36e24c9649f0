# 9502. A barred peer's open calls said `shut_down`

**Found by** an independent model that followed the manual as a small studio ([8701](8701-wrong-answers-that-stay-open.md)).

**Cause.** Each call worked out how it would fail when it began, while its peer still ran. A stop then dropped its task, and left that answer. A full disk was hidden in the same way.

**Fix.** `State::pending` works the answer out once the reply is dropped. Every call that can end with the peer's stop uses it.

**Test.** `a_call_that_is_open_as_its_peer_is_barred_says_so`.
