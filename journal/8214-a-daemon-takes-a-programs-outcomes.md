# 8214. A daemon takes a program's outcomes

**Found by** two independent models, which tested the clients and the operator's tools.

**How it showed.** A daemon ran once in a game's folder, and sent its waiting moves. The game never heard their outcomes.

**Cause and fix.** The daemon's session counted every outcome as heard, though it makes no move through the outbox. It now leaves them all there.

**Test.** `a_daemon_in_a_programs_folder_leaves_its_outcomes_to_it`.
