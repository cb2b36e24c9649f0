# 119. Attacking the hubs

**The problem.** Hubs, drafts and trees run only beyond 64 seats on strong lines. The hostile member and the fuzz targets had worlds of a dozen at most, so no liar
had met that code. A model that wrote none of it read it, and then trust, recovery and the transport. All figures here are simulated.

No wrong answer was found. Two ways to stop a world for good were, and both have one cause. Before drafts, a certificate of prevotes showed that its set could be had, so a seat
could prevote it unseen. A certificate from attempt 0 no longer does. If half of the seats lock on its set and the others cannot fetch that, neither half is a quorum in any later attempt.

| Attack | Before | Cure |
|---|---|---|
| Lying hubs draft a part of a suggestion. A pool takes two versions of one, and half of the seats were given two others | Still unsealed 30 s later, in attempt 17 | A seat locks only on a set that it could suggest |
| Seats ask around for a drafted set. Liars answer with false lists, and fill their pools with what those name | Still unsealed 30 s after the network healed, in attempt 19 | A seat that lacks the set makes more room in each attempt |
| Forged submissions | A hub checked all 5,000 | They count as forged balls do |
| One submission, sent 50,000 times | 3.7 MB of acknowledgements, ahead of all but votes | A repeat is charged as a ping is |
| Sums just short of a quorum, which are held unchecked | Any seat held those of any crew, for all 32 open rounds | It holds its own crew's, and in a large council only for rounds that seats can have voted in |
| One host connects under 2,048 keys | Nobody else could dial that peer | A dial displaces a connection of the host that has the most |

The first five are in [`stories/hubs.rs`](../crates/core/tests/stories/hubs.rs), with 66 seats of which the 16 hubs lie. A line's strength is its member's own word, so liars can be
all the hubs. By reading, one hub can also get such a set drafted by honest ones: a report's name is not checked against its hash.

Two other cures for full pools were rejected on paper. To empty the pool would drop parcels that the seat has promised to serve. To bound the size of a locked set does not stop false lists.
Liars may fill the new room too, but must then beat the honest holders to it in every attempt.

The limit on sums for later rounds first held in small councils too. One of two seats then took up to 5.45 s after a restart to have an event accepted, where a story allows 4.

**A wrong guess.** `repeat_from` stamps one sequence number in several rounds, which looked like a way to deliver twice. It is not: the ledger counts only the first in its turn, and
calls go back to the queue only once the last round of the first flight is sealed without it.

## What is left

These cost time or traffic. Only the first was measured.

- An early parcel that reaches half of the seats and no draft divides attempt 0, and locks then divide the next ones. With one such parcel in every round, kept from the hubs by the
  network, the head was 12 rounds behind the clock instead of 3. If it reached all seats, 5. No call was refused. A liar can also grind a parcel that no hub watches.
- A hub's strikes are taken off by any message that is shaped like a certificate, before that is checked. So a hub that drafts falsely need never be shunned.
- A hub's reports are not checked, so one liar can add 2,048 names to every draft, and every hub sends those to all its seats.
- Liars can take all 256 places for subscribers at an honest hub. Any peer can acknowledge a submission, which costs its publisher one missed round.
