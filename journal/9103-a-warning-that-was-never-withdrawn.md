# 9103. A warning that was never withdrawn

**Found by** a model that read the logs of 10,000 real peers.

2,600 peers' last word was that rounds are sealed late, from a minute before the load. The log told of a new cause only while a peer was joining. It now does so for a live one too, at most once in a sample. The test is `it_is_news_when_a_live_peers_rounds_are_no_longer_late`.

The same logs showed that a leaving peer says `joining` once its place has ended. That is still so.
