# 8224. A replay from a rescue's base needs the lost module

**Found by** an independent model that tried to break these fixes.

**How it showed.** After a rescue for a lost module, `game replay` from the rescue's base failed, since that module was not at hand.

**Cause and fix.** It read the list of topics from the snapshot's own module. It now falls back on the rescue's, which must list the same.

**Test.** `a_replay_goes_on_from_the_base_of_a_rescue_without_the_module_that_was_lost`.
