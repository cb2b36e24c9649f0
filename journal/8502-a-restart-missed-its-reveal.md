# 8502. A restarted peer missed its reveal

**Found by** an independent model that tested replays, rescues and restarts.

**How it showed.** A lone host with a heavy tick was killed just before the time to commit ended. Its peer was live after 3.4 s and its game only after 7 to 13 s, so the bid was withheld and the deposit lost.

**Cause.** The peer can reveal by itself, but only a game that was ready asked it to. [Opening at the newest snapshot](8501-a-daemon-opened-at-an-old-snapshot.md) shortens the wait and does not end it, as the test showed.

**Fix.** The terms of each showdown with a commitment are stored in `DIR/showdowns`, and handed to the peer as the next session opens. That is a file of its own, since an outbox belongs to one topic and pages have no use for it. It costs one synced write for each commitment, on the rules' thread.

**Test.** `a_restarted_peer_reveals_its_bid_although_its_game_is_not_ready`.
