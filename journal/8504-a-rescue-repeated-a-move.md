# 8504. A rescue applied one move over HTTP several times

**Found by** an independent model that tested replays, rescues and restarts.

**How it showed.** A move was put off a few times and then paid once. After a rescue with lighter rules it had paid three or four times.

**Cause.** Each try is a plain event, and only the allowances kept the earlier ones from counting.

**Fix.** A later try names the position of the first. A rescue notes each plain move that it gives a turn, and passes over other tries of it by the same key, for an hour after its event.

A new kind of envelope could have carried the name, but rules of ABI 1 must take that for a malformed move, and readers of the stream expect JSON. So the name is 64 bytes of white space after the JSON, which every release reads as the same move.

**What stays.** Tries that a daemon of 82cbe12b made have no name, and a rescue to a module of ABI 1 reads none.

**Tests.** `a_plain_move_that_was_put_off_and_tried_again…` and `a_try_that_comes_after_the_rescue…`.
