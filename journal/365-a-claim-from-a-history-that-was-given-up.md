# 365. A claim from a history that was given up

**How it showed.** A host that had recovered its world restarted, heard a friend who had played longer in the old history, and held for good.

**Cause.** Heads were compared whatever history they were in.

**Fix.** Answers to a peer that looks for the world now name their history, as heartbeats do, and a head in an earlier one is ignored. So is the seat's own proof from before its last recovery, which a host that has recovered from a backup could be shown.

**Tests.** `overruled::a_host_that_has_recovered_restarts…`, in the core and with real peers, and `overruled::a_host_that_has_recovered_from_a_backup…`.

**Cost.** One more field on the wire.
