# 219. `log verify` called a log sound that had lost an accepted event

**How it showed.** With its last sector zeroed, a log was "sound", with a torn tail "which no client saw" (real peers, 4 of 4).

**Cause.** The mark that vouches for the last block is usually in the same sector, and the check did not look at the stamp.

**Fix.** A log that ends before the point in its stamp fails the check, also if whole segments are missing. A start takes it for a copy, as before. After a power cut the stamp can lag by up to 3 s, and such a loss then passes for a torn tail.

**Tests.** `a_log_whose_last_sector_has_lost_an_accepted_event_is_not_called_sound`.

**Cost.** None.
