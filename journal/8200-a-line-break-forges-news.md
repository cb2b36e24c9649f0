# 8200. A line break in a move forges news

**Found by** three independent models, which tested the game layer, the clients and the operator's tools.

**How it showed.** An indented move took six lines of `/v1/news` and of `game replay`, and `ledger.py` could never get past it. A refused move could hold a whole line of the player's choice.

**Cause.** A move's JSON was copied into its line as it came. Only `changed` lines replaced line breaks.

**Fix.** `Line` makes every line of the news, the replay, the stream of events and the commands' `--json`. Tabs and line breaks can only stand between tokens, and become spaces. Other control codes, U+2028, U+2029 and the marks of direction can only stand in strings, and become `\u` escapes. So the value stays the same. A topic's name could carry U+2028 into the stream of events, and `tail` printed it raw, so those use the same rule.

The move itself is not cleaned, since the rules and the cursors' checksums get its bytes.

**Tests.** `each_outlet_gives_one_line_for_each_value_whatever_players_send`, and `a_line_has_the_value_of_its_json_and_nothing_that_breaks_it`.

**Cost.** One more pass over each line, which was not timed.
