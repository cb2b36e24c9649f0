# 8314. Two searches for history at once got nothing

**Found by** the test of [8309](8309-history-dropped-under-its-reader.md), which hung in two runs of three.

**How it showed.** A first search and a later one ran together, with one holder. The first stretch came, and then nothing for a minute.

**Cause,** as read. Each search asks a server for three pieces, and the server takes four orders. The rest were asked for again every 400 ms at the price of a read of the log. That is above the least rate limit of 100 kB/s, and a peer that stays above its limit gets nothing at all.

**Fix.** The two take turns, a stretch at a time.

**Test.** `two_searches_at_once_both_get_their_stretches_from_one_holder`.
