# 9402. The upgrade took a player's value for one of Python's tags

**Found by** the model that wrote [4302](4302-stored-games-come-across.md).

**Cause.** A snapshot does not name its language, and `{"$": ["set", [1]]}` is a set in Python and any player's value in Node.js.

**Fix.** The trial reads the snapshot both ways, and asks for `static storedBy` if the results differ. The reading itself is unchanged, since past activations must replay as they ran.

We looked for a sign that needs no question. Python sorted its fields, but so may a Node.js game, and a tag among a timer's arguments can be a player's too.

**Cost.** The first module of a Python game with sets, tuples, records or keys that are not text needs that one line. Rules in Rust cannot name a language, and still get Python's reading.

**Test.** `a_game_in_python_goes_on_once_the_rules_say…`.
