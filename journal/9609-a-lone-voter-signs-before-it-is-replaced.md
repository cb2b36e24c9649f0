# 9609. A lone voter signs its end before anyone succeeds it

**Found by** the models that wrote [6820](6820-attacking-the-vote-and-the-named-voters.md) and [7502](7502-other-wrong-answers.md#a-naming-that-was-never-sealed), in simulation.

**How it showed.** A guest could hold a restarted host with a naming that was never sealed. And a former host that had gone on from an old disk for a minute, and been restarted since, was no longer stopped by the members that reached it, if it had restarted just as it was replaced.

**Cause.** A host signed the end of its council only once the next was fixed, so it might never do so. The naming stood in for that signature, and shows only what the owner wanted.

**Fix.** From ledger version 4, a naming that is sealed under an only named voter ends that council's name, and the same seat sits on under a new one. The host signs the end as for any council, and until that is sealed nobody else may join as a voter. So every handover leaves the host's own word, which does not expire.
The host then heeds a naming only if the owner signed it at a later time than its log can have reached. That still covers a word which the ledger's table has dropped.

6820 had rejected waiting for the signature, since it is for a council that is already fixed, and a liar never signs. The new name answers the first, and a lone voter that lies can refuse to seal the naming anyway.

| Other cure, weighed on paper | Why not |
|---|---|
| Members keep the certificate that sealed the naming | It is no part of the ledger, so later members would lack it |
| The ledger keeps the host's parcel with the naming | A guest can keep such a parcel that was never sealed |

**Cost.** A handover from a lone voter begins up to half a second and one delivery later, and takes one more of the 128 remembered seats. There is no new message or layout.

**What stays.** A host that no member reaches goes on alone meanwhile, which is [363](363-every-disk-that-had-an-event-goes-back.md): its disk and its inputs are those of a host that has lost power while its guests are away.
Where no voter is named, a liar can still hold the last seat ([364](364-one-heartbeat-holds-a-lone-seat.md)).

**Tests.** `nor_with_one_that_is_still_alive_and_was_never_sealed`, which was the expected failure, `one_that_has_gone_on_alone_for_long_is_stopped…` and `a_host_that_is_named_twice_in_one_round…`.
The second first passed without the fix, since a run notices the true proofs of rounds that it has sealed anew. It now restarts the host.
