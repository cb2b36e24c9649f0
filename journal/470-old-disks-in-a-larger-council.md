# 470. Old disks in a larger council

**How it showed.** Two of nine seats came back from an outage with old disks, and accepted events lost their positions. Simulated.

**Cause.** Only councils of up to eight doubted a log that no watermark vouched for ([361](361-two-old-disks-outvote-a-seat-that-remembers.md)). A larger one bore one old disk beside its liars.

**Fix.** Seats sign `Doubtful` at every size. A certificate that needs such votes takes the *wary quorum*: seven seats and two thirds of the rest, which up to nine is all of them.

| Seats | 9 | 10 | 16 | 30 | 100 | 2,048 of 10,000 |
|---|---|---|---|---|---|---|
| Old disks and liars borne together, before | 1 | 2 | 2 | 4 | 11 | 353 |
| Now | 4 | 4 | 5 | 9 | 24 | 520 |
| Seats needed after reboots, before | 6 | 7 | 10 | 18 | 56 | 1,201 |
| Now | 9 | 9 | 13 | 23 | 69 | 1,368 |

**Why not every seat.** A world that does without k seats after a power cut cannot bear q − k old disks, whatever its design: [the guarantees](../docs/proof.md#the-exact-bound) have the argument. So the choice is of k alone.
We first did without a fifth of the seats, less one. At 30 peers `power-loss` then held for half a minute on seeds 4 and 7 of twelve, since five and six seats had just died. Waiting for every seat is stricter still.
With the rule that we took, those twelve seeds give the verdicts that they gave before. Seed 7 fails before and after, while a newcomer waits for its lasting contacts.

That rule at first ignored f. In the fuzzer's seed 2381182, a world that bears 25% of liars, five of 21 seats lied and held it for good after a power cut. So from ten seats on it always does without f.

**Tests.** `old_copies::the_liars_that_a_larger_council_bears…`, `old_copies::in_a_larger_council…`, `old_copies::nine_of_ten…`, `old_copies::seven_of_ten…`, and the search `a_council_seals_one_set_without_every_doubtful_seat`.
`reopening::in_a_large_world…` asserted that a grown quorum goes on after reboots, so it now sets `rollbacks = 1`, and by default a second roll call must be right. The fuzzer excuses a hold short of the wary quorum, and no longer a wrong answer within the new bound.
Its sweeps run each world that holds again with `rollbacks = 1`, where a grown quorum must go on.

**Cost.** The seats in the table, if a world stalls with less than a quorum that has escaped a reboot. `--rollbacks 1` brings back the old rule. No format changed.

Simulated, on the 408 fuzzer seeds from 7,000 to 8,199 that have 9 to 40 peers:

| | Recovered | Held safely | Wrong answer, excused |
|---|---|---|---|
| Before | 351 | 55 | 2 |
| Now | 348 | 59 | 1, with a whole quorum of old or empty disks |

In one simulated power cut of all of 2,100 peers, rounds were sealed 3 s after the power was back, and most peers were live after 7 s.

**Open.** More old disks than that: `known_issue_five_old_disks_of_ten_outvote_the_seat_that_remembers`. A high `rollbacks` waits for more seats, and bears more.
