# 450. An old disk outwaits its friends

**How it showed.** A founder restored a backup from when it was the only seat. Its friend was ahead, and no longer retained the next round, so the founder held. A minute after the friend had gone off, the founder accepted new events at positions that were taken. Nobody lied. Simulated.

**Cause.** Since [364](364-one-heartbeat-holds-a-lone-seat.md) a claim lapses unless it comes with a proof that has the seat's own signature. The friend's proof was of a later council, which the backup did not know, and was ignored.

**Fix.** A claim that comes with a proof of a round past the log does not lapse, unless a watermark vouches for the log. One with no proof at all lapses as before.

**Tests.** `old_copies::an_old_disk_that_was_the_only_seat_still_holds…`, and `guests::a_made_up_proof_cannot_keep…`.

**Cost.** The seat cannot tell that proof from a made-up one. So a holder of the invite can keep a lone seat that was just rebooted holding until it is restarted, as before 364, unless it is the only named voter: `guests::known_issue_a_made_up_proof_keeps_a_rebooted_last_friend_holding`.

**Open.** The claim is not written to the log, which would let that liar stop the seat for good. An old disk that is restarted with no friend in reach goes on, like one that never met any ([363](363-every-disk-that-had-an-event-goes-back.md)).
