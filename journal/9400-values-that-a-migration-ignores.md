# 9400. The trial passed values and keys that a migration ignored

**Found by** reading ([8803](8803-what-the-trial-still-misses.md)), and by an independent model that tested the trial on real daemons.

| Slip that needed no `--accept` | Why it passed |
|---|---|
| Every row's gold became 100 | Any changed value was taken for the migration's purpose |
| Purses were keyed by index, while another table still had the players' names | The keys seemed to have arrived there |
| The same, in an object that began with a member or lay inside a row | Its keys were taken for the names of members |
| A dropped flag, count or text beside a new one with the same values | Only flags and whole numbers that were all equal were tried again |
| `--accept players`, for a dropped avatar, also let the keys go | One lost value under a key hid the loss of the key |

**Fix.** There is now one rule (`trial/doubts.rs`). For each pattern whose values or keys are no longer where they were, the migration runs again with one of them changed. If it gives the very same state, it has ignored that, and the patch is refused by name.
A value is changed in up to four ways, so that rounding and clamping pass. Renaming a key tells data from a member's name, since a migration that reads a member by name then gives another state.
It also runs under ABI 1 and for a stored game's first module.

| Option | Why not |
|---|---|
| Refuse if different values all become the same | It misses one row, or two defaults, and refuses a clamp |
| Run every doubt on the whole state | A large table uses up the steps after a few patterns |
| Run them only on the rows in doubt | A migration that joins two tables would be refused falsely. So that sample only clears doubts, and the whole state confirms the rest |
| Refuse any overwritten field | `this.turns = 50` in an existing test showed that this is an ordinary migration. A whole field may be set, and so may a member that still has its initial value |

**Timers** now run in order on one state, under both modules, so one that needs an earlier one's work is tried to its end. That model also lost a timer which only the new rules refused with `Illegal`, and one behind 60,000 others, where the trial had silently stopped. A refusal now counts as a failure. The trial has five times the steps, and names the timers that it has not reached as `untried-timers`.

**False refusals** of the first version, which another model found: a row that holds its own key, a renamed member with a default, and a join of large tables, where the sample's word stood once the steps were spent. Such a key is no longer doubted, a further member tells a name from a key, and only the whole state confirms a doubt.

**Cost.** A migration that resets or recomputes a member on purpose needs `--accept`. The owner's peer spends up to about 18,000 million steps more on doubts, for at most 256 patterns in each topic, and 30,000 million on timers. We did not time that.

**What no trial can do.** One value stands for its pattern: the first, or the first that shares its result with another. So a slip in one row can pass beside others that are converted. A showdown's closing rule is tried with the bids so far, and a fault on a path that only later values take stays unseen.

**A long key** was listed as a fault. No row can have a key of over 1,024 bytes, the refusal names the field, and a migration can shorten the key. That now has a test.

**Tests.** In `trials.rs`, from `keys_are_missed_although…` to `a_key_that_no_row_can_have…`.
