# 8106. A patch left a state that no rule could load

**Found by** an independent model that tested the game layer. After a patch in Rust added a large plain map, every move and timer ran out of steps. In JavaScript, [the estimate](4950-faults-at-the-screen.md) was known to pass lists of tiny numbers.

**Cause.** Only JavaScript was checked, and only by a lower bound.

**Fix.** The trial measures it, with a rule that only loads and writes back. It refuses over half of a rule's steps, unless the state was about as dear before. In JavaScript it measures the 16 dearest changed entries of each topic.

**Tests.** `a_patch_in_rust_drops_no_inner_field_and_leaves_a_state_that_rules_can_load` and `a_patch_in_javascript_is_refused_if_no_rule_could_read_its_tiny_numbers`.
