# 573. A cursor and a way back of another world

**How it showed.** On real peers, in folders whose logs had been removed.

- The folder founded a new world. A reader with a named cursor got that world's second event first, with no gap and no error. The cursor had no checksum.
- A guest had joined the wrong one of two foundings, and was started with the right file. It dialled its old friends in place of the file's lasting contact, and stopped as in another world.

**Cause.** `cursors.json` named no world. `way-back` [did](415-a-way-back-into-another-world.md), but not the founding.

**Fix.** Both name the world and its founding, and another's is ignored. A peer whose file is from before the founding, and that has no log, can compare only the world at its start, so [its cursors wait](593-a-cursor-of-another-founding.md).

**Tests.** `a_cursor_of_another_world_skips_no_event` in [`daemon/disks.rs`](../crates/cli/tests/daemon/disks.rs), and `a_folder_that_has_lost_its_log_does_not_look_for_its_friends_of_another_founding` in [`games/founding.rs`](../crates/murmuration/tests/games/founding.rs).

**Cost.** `cursors.json` has one more field, and `Node` has `world_name`. An older `way-back` is ignored where the file names the founding, until it is written again.
