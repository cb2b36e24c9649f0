# 1680. A client's standby may be dead too

**The problem.** Among 90,000 simulated clients, 45 deliveries came too late, and the slowest took 5.1 s. That is an ordinary delivery and two moves of 2 s, so the guess was that a few clients had lost their standbys along with their gateways.
By arithmetic, 5% churn does that to two or three clients in such a run. The run was not traced.

The shipped client had that fault, since it counted a silent gateway as ready for 4 s. Its one rule for moving needs somebody to name a newer round, and two dead gateways name none.

A story silences a client's gateway, and then its standby. The table has virtual seconds, with a round trip of 150 ms.

| The standby falls silent this much later | 0 | 0.3 or 0.4 | 0.6 | 0.9 or 1.0 | 1.2 |
|---|---|---|---|---|---|
| Before | 4.0 | 4.0 | 2.9 | 2.9 | 2.9 |
| A standby is replaced after three beats, which take 1.2 s | 2.4 | 3.2 | 2.1 | 2.1 | 2.1 |
| **So is the serving gateway, and the client moves to any that speaks** | 1.4 | 1.9 | 1.9 | 2.1 | 2.1 |

The last row is the most that an event was delayed. The others are the longest time between two events, less their usual 0.3 s. With one dead gateway the delay is now 1.1 to 1.5 s.

**The model changed too.** A modelled client moves after 2 s. It used to take any gateway that had sent a head within 2 s, and now takes one that has within 1.2 s. So it loses at most 3.2 s, which is still more than the shipped client does.
That change alone may explain why two later runs of 90,000 had no miss. The story is what ties the model to the product.

A second standby would help too, but gateways would hold half as many connections again. Two beats are too few, since one lost packet across the globe holds up that many. Neither was built.
