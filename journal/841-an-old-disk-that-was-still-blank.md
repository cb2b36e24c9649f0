# 841. The fuzzer counted a blank disk as a log

A bug of the fuzzer. **Fixed.**

**How it showed.** In [642](642-a-search-with-old-and-empty-disks.md), two simulated worlds held for the owner where the fuzzer counted enough seats with logs. `murmuration-lab fuzz --old-disks --seed 9106026` still did. Seed 9107007 now recovers, so it could not be traced.

**Cause.** Peer 8 was emptied at 2.4 s, and had found its fence by 4.5 s. At 6.5 s its disk went back to 3.5 s. That log has blocks, but vouches for no vote, so the peer was right to vote as blank.
The fuzzer took an old disk for a log unless it had no roster, or said that it was a copy. With four copies among ten seats, the fifth was one too many, and [the terms](../docs/guarantees.md#when-the-world-halts) let the world hold.

**Fix.** An old disk also stops counting toward progress if its log is blank, and the schedule took it back to within a second of when that peer was last seen blank after an empty start.
At first any peer that had once started empty was taken at its word, which every newcomer has. That would have excused a core that took a good log for a blank one. For wrong answers it counts as an old disk, as before.

**Test.** `a_disk_that_goes_back_to_when_it_was_blank_is_not_counted_as_a_log` in the lab's `fuzz` tests.

**Cost.** None.
