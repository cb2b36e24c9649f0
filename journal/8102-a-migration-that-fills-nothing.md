# 8102. A migration that returned its state emptied the game

**Found by** an independent model that tested patches. With `return { ...old }`, or a change of `old` alone, the patch was taken and every field had its initial value.

**Cause.** The prelude keeps only `this`, and nothing compared the states.

**Fix.** A migration that returns an object fails. [The trial](8101-what-a-patch-loses.md) refuses whatever is dropped, or is back at its initial value.

**Tests.** `a_migration_loses_nothing_in_any_topic_unless_the_owner_names_the_field` and `a_migration_may_move_and_change_values_but_not_return_them`.
