# 8101. One check of what a patch loses

**The problem.** Independent models that tested the game layer found eight ways in which an accepted patch lost or changed a game's data. Each earlier check caught one shape of harm.

**Decision.** Every new refusal is in `crates/game/src/trial`, which runs on a copy at the owner's peer and is never replayed. It compares each topic's state before and after, and runs a few probes. The owner can accept each harm by name, except a state that rules could not load.

| What counts as a loss | Verdict |
|---|---|
| A field of the state is absent | It misses inner fields, rows, and a field that is back at its initial value |
| Any path is absent | It refuses every renaming, and an array that becomes a table under other keys |
| A field has fewer values | One new member hides one that was dropped |
| A value's place is gone or reset, and the value has arrived nowhere else | Chosen |

These were weighed by reading, and only the last was built.

**Costs.** A migration that deletes rows on purpose, or renames and converts a value at once, now needs `--accept`. The trial sees the state of a few rounds before the activation, so it cannot protect a field that was empty until then. A value that is overwritten with another counts as changed, and not as lost.

**Test.** `a_random_patch_of_a_random_state_is_refused_or_keeps_every_value` tries 150 seeds of fields, tables, migrations and ABIs. It caught the first version, which took a new index of any array for the arrival of that number.
