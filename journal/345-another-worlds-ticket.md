# 345. A running peer took another world's ticket

**How it showed.** `murmuration roots --ticket` answered that the peer had taken it, and replaced its contacts and lasting contacts with strangers.

**The cause.** The command did not compare the worlds.

**The fix.** It does, and refuses.

**The test.** `a_friend_needs_only_what_the_host_printed_and_is_told_when_the_host_is_gone` in the daemon's tests.

**The cost.** One more request to the local API.
