# 450. An old disk outwaits its friends

**How it showed.** A founder restored a backup from when it was the only seat. Its friend was ahead, and no longer retained the next round, so the founder held. A minute after the friend had gone off, the founder accepted new events at positions that were taken. Nobody lied. Simulated.

**Cause.** Since [364](364-one-heartbeat-holds-a-lone-seat.md) a claim lapses unless it comes with a proof that has the seat's own signature. The friend's proof was of a later council, which the backup did not know, and was ignored.

**Fix.** A claim that comes with a proof of a round past the log does not lapse, unless a watermark vouches for the log. One with no proof at all lapses as before.
At first that was kept in memory only, so one more restart with no friend in reach lost the events after all. Now it marks the log as a copy.

**Tests.** `old_copies::an_old_disk_that_was_the_only_seat_still_holds…`, `old_copies::it_remembers_those_friends…` and `guests::a_made_up_proof_cannot_keep…`.

**Cost.** The seat cannot tell that proof from a made-up one. So a holder of the invite can keep a lone seat that was just rebooted holding until its folder is trusted, unless it is the only named voter: `guests::known_issue_a_made_up_proof_keeps_a_rebooted_last_friend_holding`.

**Open.** That liar. The backup knows no key of the later council, and its friends keep no proof with its own signature once retention has dropped those rounds. So they send nothing that a holder of the invite could not make up,
and the seat must hold for both or for neither. We chose to lose no events. Telling them apart would take every checkpoint to carry a last proof of each key that ever sat alone, which has no bound. That was not built.

A world with `rollbacks` above 0 marks no lone seat's log, so there a restart still forgets the claim.

The [abdications](510-an-old-council-goes-on-beside-its-friends.md) that came later do not tell them apart either. A true friend has none if the seat went down before it signed, or if the table has forgotten that council, and the backup cannot know whether either happened.
Nor may a watermark end the wait, since it also vouches for a log whose key has meanwhile run on another machine.

**A limit was tried, and dropped.** New claims were heeded only for a minute after the start, and a proof that could not be checked counted for nothing. The made-up proof then no longer held the seat.
But an old disk accepted an event at a position that was taken, although its friend had been in reach for three minutes: `old_copies::it_holds_for_a_friend_that_cannot_show_its_abdication_too`.
That test is new. The older two passed with this change, since their friend shows an abdication.

So the seat needs something that a liar cannot make, which is a later signature of its own key. Any key that ever sat alone may come back with a backup, so the world would have to keep one for each of them for good.
With checkpoints of a bounded size there is always a seat whose true friends have no more to show than a liar, short of a succinct proof of the whole history.
