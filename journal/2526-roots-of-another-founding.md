# 2526. `roots` took a ticket of another founding

**Found by** an independent model that tested joining, on real daemons.

**How it showed.** The command succeeded, and the waiting peer then exited, although its own world was back.

**Cause.** It compared only the world's ID for a ticket, and nothing for a file.

**Fix.** It compares both as `join` does. `Node::set_roots` is given no world, so a program checks with `WorldFile::agrees_with`.

**Test.** `roots_refuses_the_ticket_and_the_file_of_another_founding`.
