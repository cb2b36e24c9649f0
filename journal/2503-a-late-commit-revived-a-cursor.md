# 2503. A late commit revived a deleted cursor

**Found by** an independent model that checked a recorded load against the promises (it was left open in [1023](1023-a-commit-is-a-compare-and-set.md)), on real daemons.

**How it showed.** A commit with no generation that arrived after the `DELETE` created the cursor again, so a reader that started over skipped events.

**Cause.** That request is the very one of a reader that starts over.

**Fix.** While a name is deleted, only a commit that names its new generation creates it.

**Other designs.** Taking such a commit once a stream has been opened, or once its position has been sent again, narrows the race and does not close it. Requiring the generation always would break programs that never delete.

**Cost.** A program that uses plain HTTP, deletes its cursor and gives no generation must now give one. Two of our tests and the ordeal's consumer did that, and now give it. The packages and `tail` always did.

**Test.** `a_commit_that_names_no_generation_and_comes_after_the_deletion_is_refused` in [`cursors.rs`](../crates/cli/tests/daemon/cursors.rs).
