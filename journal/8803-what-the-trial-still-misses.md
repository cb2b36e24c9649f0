# 8803. What the trial still gets wrong

These remain after [8800](8800-a-renamed-closing-rule.md) and [8802](8802-slips-that-passed-the-trial.md). Only the first has a test, `known_issue_a_migration_may_overwrite_every_row_with_a_default_that_is_not_zero`. An independent model showed the last, and we found the others by reading.

| Case | Why | What to try |
|---|---|---|
| Every row's gold becomes 100 | A changed value is taken for the migration's purpose | Refuse if different values of a pattern all become the same |
| A patch breaks a timer beyond the line at which it fails when run early | Each timer runs alone, on today's state | Run them in order on one state, and give a showdown made-up values |
| An equal new value hides a dropped one | The second run covers only flags and 32-bit numbers under ABI 2, for 32 patterns and a budget of steps, and not a stored game's first module | Vary text too, and many patterns in one run |
| The keys of a map inside a row are replaced | Nothing tells them from the names of members | Compare the names across rows |
| A sound migration fails if an object becomes a table while it has a key of over 1,024 bytes | Under ABI 2 the module writes those rows, so this is no refusal of the trial, and `--accept` cannot pass it | Shorten the key in the migration |
