# 560. Contacts that had disagreed and gone were not reported as silent

**How it showed.** On the fuzzer's seed 2000101 with no lasting contacts, two of a newcomer's three contacts were liars that stopped, one of them just after it had named a false checkpoint.
The newcomer rightly waited. But it said `contacts_disagree` for good, and so never advised its player to name only contacts that run.

**Cause.** A witness counted as having answered for as long as the search lasted.

**Fix.** For the status, and for nothing else, a witness that has named no checkpoint for 10 s counts as silent.

**Test.** `contacts_that_disagreed_and_then_went_are_reported_as_silent` in [`old_councils.rs`](../crates/core/tests/stories/old_councils.rs), simulated.
