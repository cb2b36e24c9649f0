# 7502. A naming that was never sealed, and three wrong answers that stay

## A naming that was never sealed

A host that is the only named voter heeds claims to be ahead once it is shown a later naming ([6820](6820-attacking-the-vote-and-the-named-voters.md)). A guest could keep one that the owner had signed in vain, and hold the host with it after every restart, until the next naming.

A naming can be sealed only for a minute of world time. If the host's own log goes past that and lacks it, it was not sealed in this history, so the host now ignores it. `nor_with_a_naming_that_expired_before_the_restart` tests that.
The price falls on a former host that has already gone on alone from an old disk for longer than that. At its next start the naming no longer stops it, and the two worlds go on as they did before that start.

If the log ends within that minute, the host cannot tell the guest's story from the true one, in which its disk is old and the vote has moved. Only the proofs of the later committee could, and it may be unable to check them.
That is the expected failure `known_issue_a_guest_holds_a_host_that_restarts_within_the_life_of_an_unsealed_naming`.

## The other wrong answers about logs and retries

These were read for a small, sound cure, and none was found. Nothing was built.

| Known issue | Idea | Why not |
|---|---|---|
| A retry after ten minutes, 1,024 keys and a restart, with no `after`, makes a second event ([4103](4103-late-retries-and-commits.md)) | A Bloom filter of forgotten keys | It fills up, and each false match makes a new key unknown for good |
| | A file of every key's hash | It grows without bound, and a restored or lost disk forgets it, which keys are promised to outlast |
| A late event gets no `late` gap once its round has left the log ([2416](2416-late-events-across-a-stop.md)) | Report every such parcel | A copy of a sealed parcel or a forgery looks the same, so the gap would be false instead |
| Two peers on a share with no locks can damage the log ([4850](4850-a-share-with-no-locks.md)) | Have each run write only to segments of its own | The paused run's write still lands at the end of a segment that the next has linked to. Ignoring it needs a new format, and a rule for removals too |
