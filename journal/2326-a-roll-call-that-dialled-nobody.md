# A roll call never dialled a survivor

**Found by** an independent model that tested the fixes of recoveries, on real daemons.

**How it showed.** The owner's peer had held for 40 s at a new address when a friend started the peer with the longest history. Five seconds later a recovery kept 1 of 21 accepted events.

**Cause.** The pauses between dials of a silent address grow without limit. Both roll calls fell into one pause, and the core cannot tell a peer that was not dialled from one that is silent.

**Fix.** At a peer that is not live, a roll call or a command of the owner's ends those pauses, as a restart would.

**Cost.** Each such call allows a few more knocks at each silent address.

**Test.** `a_roll_call_dials_a_survivor_that_has_long_been_silent`.
