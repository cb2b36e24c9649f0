# 1031. Some peers give over half of their line

**Open.** No answer is wrong, and nothing was late in these runs.

**How it showed.** In the ordeal's `far_skyreach`, a real seat on 1 Mbit/s among 24 gave 51% of its line. In [`narrow-seat`](../scenarios/known/narrow-seat.toml), simulated, one of 30 gives 57 to 61% on four seeds of four.
[The benchmarks](../docs/benchmarks.md) have long failed the same limit at 1,000 and 10,000 peers, with up to 72% over 40 s, and 81% over ten.

**Cause.** A peer that gives too much sheds roles and listeners, but a seat cannot shed its votes, and in a small world everyone has a seat. The large worlds' case was not traced again.

**No cure was tried.** Fewer votes would change the protocol, and a seat that held its votes back would delay everyone.

**Test.** `known_issue_a_seat_on_a_narrow_line_gives_over_half_of_it` in the lab's [`deadline.rs`](../crates/lab/tests/deadline.rs). No test in CI is large enough for the other case.
