# 8218. One name hides other parts of the state

**Found by** an independent model that tested the clients.

**How it showed.** A player named an item `$serde_json::private::RawValue`, and the rules used that as a key. Reads of the item's neighbours then said that nothing was there.

**Cause and fix.** Values were taken apart with `RawValue`, which refuses that key at any depth. Reads now find the ends of the parts with a parser that ignores their contents.

**What is left.** A rule that passes such an object to `tell` or `after` fails, and a patch cannot make its field a table. Every peer computes those alike, so they can change only with an ABI. `game diff` still shows such a value as nothing.

**Tests.** `no_name_that_a_player_chooses_hides_another_part_of_the_state`, and `any_value_comes_apart_as_it_was_written`.
