# 8206. The path of a row with an empty name gives its table

**Found by** an independent model that tested the clients.

**How it showed.** `/v1/state?path=/names/` answered with the whole table, which the example for Godot would store as the row `""`.

**Cause and fix.** The last name of a path was dropped if it was empty. It now counts, as in any JSON pointer. `/` is still the whole state, since no field has an empty name.

**Test.** `a_row_with_an_empty_name_has_a_path`.

**Cost.** A program that ends a table's path with a slash must drop that.
