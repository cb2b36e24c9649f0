# 8511. A page that waited for a module gave two false answers

**Found by** an independent model that tested the clients and connectors.

**A slow patch looked like a recovery.** A page on 2 Mbit/s said that the world had given up moves, loaded a snapshot, and skipped 498 of 600 pieces of news. A game whose module takes over 2 s reads ahead, and then reads again from its last event. That place had no time, so the client gave times earlier than timers that had fired, which is how a game notices a recovery. The place now has the game's time.

**A page was `ready` with the state from before a patch.** A client's game has caught up when it is idle, and waiting for a module counted as idle. It no longer does.

**Tests.** `a_patch_whose_module_is_slow_to_come_is_no_recovery` and `a_page_that_waits_for_a_patchs_module…`.
