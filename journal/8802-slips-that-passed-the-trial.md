# 8802. Ordinary slips of a migration passed the trial

**Found by** an independent model that tested [the trial](8101-what-a-patch-loses.md). It also found the false refusal in the last row.

| Slip | Cause | Fix |
|---|---|---|
| Purses were keyed by index, so nobody owned them | Only values had to arrive | A key of a table, or of an object that began empty, must arrive as a key or a value. It may change its case, be split or gain a prefix |
| A set of `{}` was forgotten | An empty member was never gone | It is gone if it has such a key, or if its siblings are all of its type |
| A member that held 0 was dropped | The excuse for serde's skipped zeros applied to JavaScript | It applies only to Rust |
| Every row's gold became 0 | Only an initial value counted as a reset | Zero counts too, unless another value of that pattern became something else, as in a division |
| `hasPaid: true` was dropped beside a new `wantsHints: true` | Any equal value was an arrival | If a pattern's flags or whole numbers are all equal, the migration runs again with one of them changed. The same result shows that it had not moved |
| A field was renamed while it had its initial value | A new initial value was never an arrival | It stands for a value that no rule has changed |

The two states alone cannot tell the dropped flag from a renamed one, and refusing both would have refused every renamed flag.

**Costs.** A migration that zeroes a member on purpose, or replaces keys with unrelated ones, needs `--accept`. The owner's peer runs the migration at least twice more if such equal values have moved, and begins no further doubt after 3,000 million steps. We did not time that.

**Tests.** `a_migration_loses_no_key_and_no_empty_member_and_resets_no_row`, `a_new_member_does_not_hide_a_dropped_one_that_had_the_same_value` and `a_renamed_field_may_still_have_its_initial_value`.
