# 903. Segments of two runs made one log, if they had no links

**How it showed.** On a simulated disk, and left by [746](746-two-runs-of-one-lineage.md). Versions before `murmuration/8` wrote no links.

**Fix.** Where a link is missing, the records stand in for it. Earlier segments are of another run, and are set aside, if
- rounds are missing between them and the next segment, with no checkpoint that a skip may have written, or
- the next segment's checkpoint has another chain than their last block, of the same round.

746 took a skip and a segment that ends early to look alike. They do not: a skip's checkpoint vouches for no vote until two terms later, and format 7 says so too.
Every story now asserts both rules of each checkpoint that a peer writes.

**Tests.** `segments_of_another_run_that_have_no_links_are_set_aside` and `a_checkpoint_with_no_link_shows_whether_it_follows_the_rounds_before_it`, in [`log/tests/damage.rs`](../crates/murmuration/src/log/tests/damage.rs).

**Cost.** A start decodes one checkpoint and one block for each old segment that begins with a checkpoint, until retention has dropped those. The time was not measured.

**What is left.** Across a hole or a skip, the rounds that would tie the two chains together are gone, so a sound log and a mixed one cannot be told apart. To set both aside would lose events of sound folders.
`known_issue_segments_of_two_runs_that_have_no_links_make_one_log_across_a_hole` shows that. Nor does anything show if a segment with no checkpoint happens to begin at the very next round.

[4002](4002-what-old-and-damaged-logs-need.md) takes up what this leaves open.
