# 8304. An archive stopped at a read error, and missed the modules of late history

**Found by** two independent models, one testing the product's guards and one joining.

**How it showed.** After one read failed with EIO, an archive kept no more snapshots and fetched no more modules, and logged nothing. Another never fetched the module of a patch that a later search had brought. `game replay` failed at both.

**Causes.** Its thread ended at the first error. It dropped a module from its list once that had come, whether or not it was written. It read the log again only if `retained_after` fell, which it cannot from 0.

**Fix.** It logs the error and reads on from its place after a pause, and keeps snapshots meanwhile. A module stays on the list until it is on the disk. It remembers each gap, and reads those again whenever the log has gained earlier events.

**Tests.** `an_archive_goes_on_after_a_read_has_failed`, and `an_archive_fetches_the_modules_of_events_that_a_later_search_brings`.
