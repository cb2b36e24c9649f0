# 8105. A patch in Rust dropped the fields of inner structs and rows

**Found by** two independent models that tested games. A renamed inner field lost 300 in escrow at once, and a row's gems at its next move.

**Cause.** Only the outermost names were compared, and serde skips unknown members.

**Fix.** [The trial](8101-what-a-patch-loses.md) sees what the migration has written. For the rows that it has left alone, the trial gives the module each table as a plain object, a mebibyte at a time, which any module in Rust reads and writes back whole. That also finds a row of another type, and needs no help from the module, so it covers ABI 1 and `flatten`. A zero that is merely left out is no loss.

**Cost.** The owner's own game waits while every kept row is read once. With a million rows, `game activate` took 3.7 and 4.8 s in a development build on a busy machine, against 0.15 s in a release build before. Other peers pay nothing.

**Test.** `a_patch_in_rust_drops_no_inner_field_and_leaves_a_state_that_rules_can_load`.
