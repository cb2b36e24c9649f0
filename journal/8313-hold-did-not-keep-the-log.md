# 8313. An exporter's `hold` did not keep the log

**Found by** an independent model that tested the clients.

**How it showed.** An exporter with a small retention held its cursor, as the manual says, and was killed 11 MB of moves later. Its next session ended with `unknown_history`.

**Cause.** `hold` keeps a session from storing later snapshots, and the log kept what followed the newest snapshot. But the world's counted as one too, and the other players went on sealing those.

**Fix.** A session that has `after` or calls `hold` leaves the file `has-cursor`, and one that opens without a cursor removes it. With that file, only the peer's own snapshot covers its log. It is a file because the log is trimmed before any session opens.

To go by the peer's own snapshot in every directory was rejected unbuilt. A game that has stopped, or a server whose session is gone, would fill its disk.

**Tests.** `an_exporters_log_keeps_all_that_follows_its_own_snapshot…`, and `a_session_that_holds_its_news_has_the_log_kept…`.

**Cost.** An exporter that holds for ever has a log that grows for ever.
