# 392. Some calls get no answer within 40 rounds

**How it showed.** Simulated: beside a file upload on a long modem queue, calls took up to 15 s. Real: with eight peers on half a core, batches took 4.3 to 6.3 s. The answers were true.

**Cause.** A call that is in a parcel cannot be refused until its round is sealed, and repeating the parcel moved that round on without end. Stamping it again after 40 rounds reset its clock, however often.
And a call could wait its full 20 rounds for room, and then be stamped ten or more rounds ahead.

**Fix, in part.** A call that has expired is neither stamped nor repeated, so it is accepted or refused when the round of its last parcel is sealed. Its clock is reset only if its peer held while that round was open, and only once.
The lead of a publisher that does without hubs comes out of the 20 rounds, up to half of them. Simulated, on seeds 1 to 3 of `known/uploads-on-long-queues`, with the fixes of 384 and 393 too:

| | Hung calls | Accepted in the end |
|---|---|---|
| Before | 106, 82, 87 | 99.7%, 99.9%, 99.2% |
| After | 11, 25, 31 | 99.5%, 99.5%, 99.2% |

**Cost.** Some calls are refused that would have been accepted late.

**A batch at a starved peer.** Such a peer signs once in four turns, so a batch drains several times slower than admission assumed. Its expiry grew with the shortage, to 3 s and more, and the seal came on top.
It now refuses a backlog of over eight parcels after 1 s. A light publisher waits as before. The ordeal's `starved`, on real peers, has 72 batches a run:

| | The machine's other load | Seed | Batches over the limit | The slowest |
|---|---|---|---|---|
| Before | Light | 8101 | 3 | 4.8 s |
| After | Twice its cores | 8101, 5202, 7101, 5101 | 0, 1, 1, 2 | 3.3, 4.5, 5.0, 5.6 s |

The two rows do not compare, and the trial still fails. In the two slow batches that we traced, the last stamp came 1.5 to 2.1 s after the call, the delivery 1.7 s after that, and the answer 1.2 s later still.
A request for the status took a second there. The time that a request spends in the daemon before and after the core is not counted toward its expiry.
The story that tests this has a turn every 230 ms. At five of seven longer turns, up to 450 ms, it fails with the fix too.

**Still open.** A call that has been stamped can be neither accepted nor refused before its peer learns of the seal. That takes over 40 rounds if the world stalls, if all peers are short of processor time, or if the peer's own
requests wait a second in its modem, which leaves it some 30 rounds behind. That also made some deliveries late on 3 of seeds 1 to 5, before these fixes and after. Such a peer took the queue in its uplink for one in its downlink,
and narrowed its replay. It no longer does while it can measure that queue, and 3 of seeds 1 to 10 then had late deliveries. The driver's timeout ends such a call as unknown.
So it does one that may have been sealed in a history that was given up: that cannot be refused, and is stamped until it is accepted.

**Tried, and failed.** Expiring calls sooner whenever rounds are slow refused so many that `hubs-lie` failed, and hung 20 in `stampede`. Bounding a starved peer's extra wait to 5 rounds changed nothing.
Expiring every call at a starved peer after 1 s, or sooner if seals are slow, and refusing all while the next round is 2 s old, kept `starved` on seeds 8101 and 5202 under light load, with 3.1 s at most.
But it left 27% of the calls unrefused in the simulated famine of a sixth, where the test asks for 30%. Refusing from 1.5 s hung no call there, and left 20%.
The same rules at any peer with a queue in its modem halved the hung calls beside an upload, and no more.

**Tests.** `a_call_is_stamped_again_after_one_stall_and_refused_after_the_next` and `a_batch_at_peers_that_are_short_of_processor_time…`, in the stories' `calls.rs`. Still open: `known_issue_calls_hang_beside_an_upload`, in the lab's `deadline.rs`, and
`known_issue_calls_hang_while_every_peer_is_short_of_processor_time`, in `starvation.rs`.
