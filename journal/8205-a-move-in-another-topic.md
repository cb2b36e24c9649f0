# 8205. A program's API moves in another topic than it shows

**Found by** an independent model that tested the clients.

**How it showed.** With a session in the second topic, `POST /v1/moves` was applied in the first, and got no outcome.

**Cause and fix.** The route took the manifest's first topic. It now takes that of the state which the API shows.

**Test.** `it_moves_in_the_topic_that_it_shows`.
