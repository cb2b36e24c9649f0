# Python's `poll` fell behind without end

**Found by** an independent model that tested the API and the packages. At ten frames a second, a game was 98 rounds behind its own peer after 30 s.

**The cause.** A poll took one read of 64 KiB, and only one read was ever open.

**The fix.** A stream reads ahead, up to 128 reads. That costs up to 8 MiB of events for each stream that is not read.

**The test.** `test_one_poll_gives_more_than_one_read_of_the_peer_holds` in `bindings/python/tests/test_peer.py`.
