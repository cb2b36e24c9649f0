# 393. Where a round trip takes over ten rounds, live peers stamped little

**How it showed.** Simulated, with rounds of 20 ms and round trips of 300 ms or more: peers said `live`, the world stopped for over 2 s at a time, and up to nine calls in ten were refused at least once (`known/short-rounds`).

**Cause.** A seal takes longer than the window, so the clock stands at the window's end, and the head moves in bursts. Three things then went wrong.

- A peer stamped only for the present round, and only once its neighbours' heartbeats said that they had opened it. By then the window was full again.
- Calls expired between two bursts.
- Delays were measured only to neighbours whose clocks were on time. At times none was, so the stable age fell from 800 ms to 2 ms, and rounds were contested.

**Fix, in part.** Delays are measured to every live neighbour. Where they show that a seal takes over 40 rounds, a peer stamps for the last open round just after its head has moved, and a call may wait 3 s for that.
On three seeds each, with 75, 110 and 150 ms added to every line:

| | Accepted with no refusal | Contested rounds |
|---|---|---|
| Before | 48 to 72%, 36 to 44%, 11 to 25% | 4 to 16 a run |
| After | 100% | None |

**Cost.** In such a world a call that finds no room is refused after 3 s, not 1 s.

**Still open.** Calls take 1.3 s at the median, where 40 rounds are 0.8 s. The stable age alone is that long there, so only longer rounds cure it.
No design can keep 40 rounds on every path: an event must reach a quorum and word of that must come back, so a round trip of 40 rounds is too long for any. Ours needs a seal of about four round trips.
The status now says so, with the cause `delayed` (`a_live_peer_says_that_it_is_delayed_where_paths_are_too_long_for_the_rounds`).

**Tests.** `calls_are_accepted_where_a_seal_takes_longer_than_the_window` and `known_issue_calls_hang_where_a_round_trip_takes_over_ten_rounds`, in the lab's `deadline.rs`.
