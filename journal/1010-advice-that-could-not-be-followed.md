# 1010. Advice that could not be followed

**Fixed.** No answer was wrong. All of this was on real peers, on loopback.

**How it showed.** By doing what the daemon's messages say.

- A lone host's log was damaged in its only segment, as in any young world. The message said to move that segment away and trust the folder.
  With no log left, `run` asked for a way in, `--found` was refused, and `host` was refused likewise or waited for ever for a contact.
- After a damaged log, a copied folder or a repair, and in `doctor`, the advice was `--join`. Neither `host` nor `join` has that option.

**Cause.** The first advice had been tried only on a log of two segments, and the second only with `run`.

**Fix.** The message says to cut an only segment off at the damaged byte. That leaves what an older backup would be, so the same trusted start follows, with the same cost to readers.
[1022](1022-a-damaged-first-segment.md) extends it to a first segment that others follow.
The other advice names `murmuration roots`, which any running peer takes, or `murmuration join TICKET`, which starts a host's folder too.

**Test.** `a_host_whose_only_segment_is_damaged_gets_advice_that_it_can_follow` in [`friends.rs`](../crates/cli/tests/daemon/friends.rs) follows the first, and looks for the second.

**A limit.** If the first checkpoint itself is damaged, nothing is left to go on from. Only a backup or another peer can bring that world back.

What is still open has an expected failure, `known_issue_a_lone_host_whose_only_checkpoint_is_damaged_cannot_start`.

[4002](4002-what-old-and-damaged-logs-need.md) takes up what this leaves open.
