# 3022. A reader past a restored backup's end was not told

**Found by** an independent model that tested the packages, on a real peer through the C interface.

**How it showed.** A lone host's backup ended at position 3, and its game had saved at 23. After the restore the peer was live for 40 s and accepted five moves. The game got no event and no error.

**Cause.** A stream waits at a place that its peer has not reached, and compares the checksum only then.

**Fix.** A place with a checksum names an event that was sealed before the stream opened. A world's only seat has delivered all of those once it has sealed rounds of its own since. So it refuses such a place as `given_up`, after 32 rounds and 3 s of being live.

**Other design.** The same at every live peer. But one that lags for longer than that would tell its game to throw a true state away.

**Limit.** At a follower, or where several seats were restored, the reader still waits until the new run gets as far. It gets no wrong event. `known_issue_its_follower_lets_such_a_reader_wait` shows that.

**Test.** `a_lone_host_refuses_a_place_from_past_the_end_of_its_backup…` in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs).
