# A daemon dropped a confirmed ban as empty rounds

**Found by** an independent model that tested the promises which nobody had checked, on real daemons.

**How it showed.** A recovery gave up a ban and a change of the settings. The daemon that had them repaired itself, and the banned key joined again.

**Cause.** The test for a harmless repair compared only positions, and the owner's commands take none.

**Fix.** The daemon reads the given-up rounds. If one holds such a command, or cannot be read, it stays `diverged`, and logs each command. The recovery's summary and `repair` say that such commands are lost too.

**Other options.** To stop for any parcel would end nearly all repairs by the daemon, since the other side accuses and evicts the recovered peer.

**Test.** `so_does_one_that_sealed_a_ban_in_those_rounds_and_it_names_the_ban`.
