# 8316. A game took a shortcut to a snapshot that nobody had

**Found by** an independent model that tested joining and the disk.

**How it showed.** A lone host with a whole log lost `snapshots` after more than 50,000 events. Its game waited for a `gap` for good. A [restored backup](8306-a-backup-of-a-running-host.md) whose anchor is that far back would do the same.

**Cause.** A game that opened over 50,000 events behind the newest sealed snapshot made up a gap, and then asked for that snapshot without end.

**Fix.** It first has the peer fetch the snapshot, and makes up the gap only once that has come. If the search fails it replays, and looks once more when its peer is live.

**Test.** `a_game_does_not_wait_for_a_lost_snapshot_if_its_peer_has_every_event`, which was an expected failure.

**Cost.** Such a game says that it waits for a `gap` only after the download. If the holders are out of reach just then, it replays all.

**What is left.** A game whose peer has leapt still takes the skipped events as lost, even once they are in `log/past`. If nobody has a snapshot then, it waits.
