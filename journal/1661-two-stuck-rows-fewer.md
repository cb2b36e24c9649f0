# 1661. Two stuck rows fewer, and why the rest stay

**The aim** was 13 known issues that are stuck until a person acts. **It was missed:** 22 became 20. All runs here are simulated.

## A resumed machine is barred only briefly

A machine that goes back by a moment signs two parcels for one round, as a cheater does ([905](905-a-machine-that-goes-back-by-a-moment.md)). But it does so once.
So a first proof now bars its author for 96 rounds, and another within 6,000 rounds of a bar's end bars it for 6,000. What is left is listed as late.
The test is `a_machine_that_goes_back_by_a_moment_soon_publishes_again`, and `known_issue_a_machine_that_goes_back_by_a_moment_is_live_and_barred` expects what is left.

**Cost.** A cheater can contest rounds twice in its first ten seconds, and not once. In the long run it gets no more turns than before.
A second model noted that it can also divide the peers sooner into those that bar it and those that do not, by showing them proofs of different rounds. That was not tried. No bar can touch the order.

On seeds 1 to 3 of `cheaters --peers 100 --rate 200 --seconds 30 --cheat equivocate`, the p99 rose from 1,205, 721 and 718 ms to 1,259, 859 and 1,350. All six runs passed.
Of 46 runs of `cheaters` among 30 peers on seed 807222477, the one with all ways and three lasting contacts had a hung call. That seed was not run without the change.

## Seats that skipped no longer hold the world

A seat that skips is blank for two terms, so it needs a checkpoint that is 64 rounds old ([369](369-seats-that-skipped-hold-the-world.md)). Two things were left.

- **A ticket, or `DIR/way-back`, could name a younger one.** In a world of up to 64 seats it now names an old enough one, if the log has any. Its holder replays up to one stretch more. The story checks which checkpoint is named, and not a whole hold.
- **The lab's failing test had a disk that no peer has.** The library's log keeps the checkpoint before its last until that is 64 rounds old, at any retention. The simulated one dropped it at once, and now does as the library does.
  `five_seats_go_on_when_two_have_skipped_and_one_has_lost_its_log` then recovers on all five seeds. **It passes because the model changed,** and not the peer.

A player can still give a seat a younger checkpoint by hand.

## The rest

[1264](1264-what-is-still-stuck.md) still has the reasons.

| Rows | Number | Why they stay |
|---|---|---|
| Rebooted voters, a founder that dies early, laptops that sleep in turn, a second large loss | 4 | Safety: those who are away may have sealed rounds, so to go on risks two orders |
| No ticket, one or two peers that answer, lapsed trustees, contacts that are each other | 4 | Safety: one or two keys could have made the history up |
| A bare position, a recovery that the owner regrets, no game at a voter | 3 | Safety: two cases look alike, and going on gives a wrong answer in one |
| A log with no snapshots, a snapshot older than any log | 2 | Only a game can make its state |
| Contacts with no relay, voters that have all moved | 2 | No datagram can reach the world |
| A slow relay, a weak seat, a burst in a tiny retention, a certificate from the future, empty rounds past a recovery | 5 | Curable, and not done. The weak seat's seed, 2332015, was run to its end and is still stuck |
