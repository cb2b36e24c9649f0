# 2500. A closed output counted as success

**Found by** an independent model that tested the API and the commands, on real daemons.

**How it showed.** `publish --lines < file | head -1` exited with 0, and had published about 250 of 2,000 lines.

**Cause.** The program took a broken pipe for success in every command. That suits only `tail`, whose output is its work.

**Fix.** Printing ignores a reader that has gone, so a command finishes and chooses its own exit code. Only `tail` ends then, without committing its last batch. `publish --lines` also names every line that is in doubt after an unknown call, where it named the first; no test covers that message.

**Other design.** Failing on a broken pipe would also be true, but leaves the caller to work out which lines went.

**Test.** `a_command_whose_output_is_closed_does_its_work_and_keeps_its_exit_code` in [`commands.rs`](../crates/cli/tests/daemon/commands.rs).
