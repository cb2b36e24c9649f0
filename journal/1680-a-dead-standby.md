# 1680. A client's standby may be dead too

**The problem.** Among 90,000 simulated clients, 45 deliveries came too late, and the slowest took 5.1 s. That is an ordinary delivery and two moves of 2 s, so the guess is that a few clients lost their standbys along with their gateways.
By arithmetic, 5% churn does that to two or three clients in such a run. The run was not traced, and has not been repeated since this change.

The shipped client had that fault, since it counted a silent standby as ready for 4 s. It now dials another once its standby has missed three beats, which take 1.2 s. The modelled clients take the same constant, where they had 2 s.

A story silences a client's gateway, and then its standby. The table has the longest time between two events of a topic that has one every 0.3 s, in virtual seconds.

| The standby falls silent this much later | 0 | 0.3 | 0.6 | 0.9 | 1.2 |
|---|---|---|---|---|---|
| Before | 4.3 | 4.3 | 3.2 | 3.2 | 3.2 |
| After | 2.7 | 3.5 | 2.4 | 2.4 | 2.4 |

A second standby would help too, but gateways would hold half as many connections again. It was not built.

## What slows the members

These are simulated runs of `clients` with `--peers 1000 --seconds 6`, on seed 1 alone, before the change.

| Clients | Members' p50 | p99 | Most of a line |
|---|---|---|---|
| None | 616 | 732 | 43% |
| Only read | 621 | 735 | 50% |
| Publish nine events in ten, all under one key, and about one reads | 639 | 761 | 59% |
| Publish and read | 645 | 772 | 64% |

So publishing costs most, as in [1481](1481-what-clients-cost.md). Why the cost grows to 19% at 10,000 members is still unknown. A client's event takes 296 bytes where a member's takes 173, so parents keep fewer children, and the trees may be deeper.
The model also differs from the shipped gateway: it sends all of a round's slices in one burst with the head, where a gateway paces them and sends them sooner.
