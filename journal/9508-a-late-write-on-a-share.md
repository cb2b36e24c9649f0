# 9508. A paused peer's last write damaged its successor's log

**Found by** the model that wrote [4850](4850-a-share-with-no-locks.md).

**Cause.** On a share with no locks, a writer checks its claim and then writes. If it was paused between the two, and another peer took the directory, it still made that write.

**Fix.** A writer opens a segment before it checks its claim. Whoever takes a claim that was not given back, and whose locks it may not have met, replaces each log's last segment with a copy. The late write then goes to a file with no name, and the check after its sync keeps it from being confirmed.

**Rejected, unbuilt.** A new segment for each run, whose header gives its predecessor's length. That takes a new format, and both peers could choose the same number.

**Test.** `a_machine_that_is_paused_just_before_a_write_makes_it_to_no_log`. It replaces the expected failure, which wrote by the file's name after the pause, as no code now does. Real NFS and SMB were not run.

**Cost.** The first start after a power cut, or after a crash outside Linux, copies up to 8 MiB for each log. A full disk skips that.

**What is left.** A removal goes by name, so a late one is still made. From retention it takes a segment that was due to go. Only a peer that is paused within its own start or repair could remove one that its successor has made.
