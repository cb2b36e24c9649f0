# 392. Some calls get no answer within 40 rounds

**Open.**

**How it shows.** Simulated: beside a file upload on a long modem queue, calls took up to 15 s. Real: with eight peers on half a core, batches took 4.3 to 6.3 s. The answers were true, and no delivery was late.

**Cause.** A call that is in a parcel cannot be refused until its round is sealed, and repeating the parcel moves that round on. Stamping it again after 40 rounds resets its clock. Only the driver's timeout ends it, as unknown.
On a starved machine a call may also wait longer for room.

**Tried, and failed.** Expiring calls sooner while rounds are slow cut 34 hung calls to 11, but refused so many that `hubs-lie` failed, and hung 20 in `stampede`. Bounding a starved peer's extra wait to 5 rounds changed nothing.

**Tests.** `known_issue_calls_hang_beside_an_upload`, in the lab's `deadline.rs`, and `known_issue_calls_hang_while_every_peer_is_short_of_processor_time`, in `starvation.rs`.
