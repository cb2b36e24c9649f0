# 8704. Two false sentences, and an example that crashed

**Found by** independent models that tested the core, and that built a game from the manual alone.

- **"With `--voters`, the world runs whenever most of the named peers do."** Server A is stopped, B crashes, and A is started again. A's leave had made the committee B and C, and A cannot get a seat in a halted world. That is the design, since B and C may have gone on without A. The manual now says so, and the known issue of [sleeping in turn](1284-a-week-among-friends.md) includes stopped servers.
- **"It sends the move again after a pause of up to 8 s."** The pauses double up to 64 s, so that an account's credit can grow. The manual now gives that figure, and the wait after a shortage is [a known issue](8703-a-game-at-its-limits.md), whose test asks for the 8 s.
- **The tutorial's game quit at `sell 100000000000000000000`,** since a move's integer has a bound. It now ignores a price of over nine digits, which `test_two_friends_trade_as_the_tutorial_says` types.
