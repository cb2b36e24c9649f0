# A stored link of a lost run shut a page out

**Found by** an independent model that tested the fixes of clients.

**How it showed.** A host was restored to before its guest had joined. A new page joined with the first link, but a returning one ended with `no_answer` at each visit.

**The cause.** Its stored link named the lost run's trustees, which a client [must be shown](2650-a-link-led-into-a-fork.md). A gateway before their round counted as merely behind, so the page was not told `unknown_history` and kept that link.

**The fix.** A gateway that seals rounds at the clock's pace for 8 s is neither cut off nor catching up. If it cannot show the link's trustees, and no other is left to try, the client ends with `unknown_history` at any round. The page's next `join` goes by the link that it is given.

**The cost.** The first `join` still fails. A lone gateway that catches up at under one and a half times the world's pace gets the same verdict.

**The tests** are `a_link_of_a_lost_run_is_called_unknown_long_before_the_world_reaches_its_round` and `a_client_waits_for_a_gateway_that_stands_or_catches_up_behind_its_link`.
