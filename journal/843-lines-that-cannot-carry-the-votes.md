# 843. Lines that cannot carry the votes

**Open.** No answer is wrong. These are what is left of the stuck seeds that [108](108-no-hidden-server.md) and [the benchmarks](../docs/benchmarks.md) had not traced. All runs are simulated.

**A seat on a slow line.** Seed 2332015 has 42 seats and rounds of 20 ms. One seat sends at the pacer's lowest rate, goes back and forth between `live` and `catching_up`, and never has five calls accepted in a row. The rest go on.
With 5 Mbit/s in place of the slowest lines' 1, the seed recovers. `known/weak-seat` is the same in small: 20 seats, one of them on 0.3 Mbit/s.

**A slow relay.** In seeds 82080290, 83081211 and 5930585, 16 to 18 peers are mostly behind NAT, and a quarter have 1 to 2 Mbit/s. The world stalls again and again. All three recover if those lines have 10 Mbit/s, and the first two also without NAT.
This is [333](333-a-relay-on-a-home-line.md) with more friends: `known/slow-relay` with 20 peers was stuck on 3 seeds of 3.

**Not tried.** What a seat must send depends on the number of seats and the length of a round, and not on its line. A cure would have to unseat a voter for its line, or lengthen the rounds, and both change what peers must agree on.

**Tests.** `known_issue_a_seat_whose_line_cannot_carry_its_votes_never_publishes_steadily` and `known_issue_twenty_friends_with_one_slow_relay_cannot_all_publish` in the lab's `fuzz` tests.

**Since then** `known/weak-seat` recovers on all of seeds 1 to 56, with late calls, and its test is `a_seat_whose_line_cannot_carry_its_votes_comes_to_publish_steadily`. Which change cured it was not traced.
Seed 2332015 did not finish in the 200 s that it was given, so the known issue stays listed, with no failing test.
