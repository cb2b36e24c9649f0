# 1261. A replay that idled, and advice that nobody retained

## The replay

**The problem.** A real peer caught up at 18,000 events a second, and was mostly idle. Its servers' rate limit on history was a multiple of the *present* stream, which says nothing of a backlog.

| Option | Result |
|---|---|
| A limit of a fifth of the uplink | A trial reached 178,000. But a request is charged a sixteenth of its size, so on a fast line a peer could have the log read 3,000 times a second, and take none of it |
| **Each chunk that is sent pays off part of its request** | Built. A peer that takes what it asks for is paced by the server's half of its idle uplink. One that does not is held as before |

Every proof and signature is still checked. [The benchmarks](6601-benchmarks-of-many-commits.md#publishers-and-readers) have the figure of a release build. Three runs of `bench/sustain/catch_up.py`, with a development build on an overloaded machine, did not finish in 110 s each.
The script prints only at its end, so it is not known whether filling the log or the replay was slow.

## The advice

**The problem.** A member that had used idempotency keys and lost its log stayed `choosing_start` for ten minutes. Its witnesses advised the checkpoint that would bring back its keys, which they had dropped.
It tried each next one in turn, more slowly than retention advanced.

**The cure.** The driver tells the core its oldest checkpoint, and nothing older is advised. If the keys' checkpoint is gone, the advice is the ordinary one. The oldest that is retained would bring back some keys,
but it is the next to be dropped, and the peer must answer `unknown` for the rest either way.

**Tests.** `a_member_that_lost_its_log_is_advised_only_what_is_retained`, and on real peers `a_member_that_used_keys_gets_back_without_its_log_while_logs_turn_over`.
