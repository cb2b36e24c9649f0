# Roles follow lines

**Problem.** Every peer had the same duties. A line of 1 Mbit/s spent 450 kbit/s on requests and heartbeats, and could be drawn as a collector. All figures are simulated, unless they are said to be real.

A member now measures its uplink and declares one of three classes on the roster. Hubs and feeders come from the strong. A weak line among better ones is a leaf: it has four sources, batches its requests, and passes nothing on.
A leaf sends 90 to 130 kbit/s at full load. Links that carry no parcels or names get a heartbeat every fourth round.

**The lab's founders begin with their classes declared,** as members of a long-running world would have. Those that join later, and all real peers, measure and declare their own.

## What slow heartbeats cost

A straggler finds holders by their heartbeats, so [the bound on misses](../docs/math.md#the-bound) loses three of its rounds. The reference world goes from 2 × 10⁻¹⁹ to 4 × 10⁻¹³, and 5% loss with 20% dead links still meets 10⁻⁹.
**12% loss no longer does:** it went from 6 × 10⁻¹² to 10⁻⁷. Heartbeats stay fast where round trips are over 3.25 rounds. They should also stay fast under heavy loss, and do not yet.

## Keeping to half of a line

| Who sheds duties when it sends more than half of its line | Calm, the most of any line | `known/flooders`, calls accepted | `heal-split`, until publishing resumes |
|---|---|---|---|
| Nobody | 53 to 61% | 98% | 5 s |
| Everyone | 50 to 52% at 3,000 peers, 57 to 61% at 10,000 | **52%** | **9 to 18 s** |
| **Hubs, and peers whose player set a limit** | 43% at 400 peers | 95%, and 100% once leaves pushed nothing on | 5 s |

In a world that is nearly full everyone is over half, and all shed at once. **The limit of a half is not met at 10,000 peers.** Most peers over it are on the fastest lines, and we take them to be the hubs of the busiest publishers. In one run it was a line of 5 Mbit/s.
With 3,000 peers and 600 seats, a hub's bytes are 46% votes and sums, 16% parcels, 15% proofs and 14% reports and drafts.

## Worlds without strong lines

Hubs admit parcels only if all of them are strong. Otherwise they only collect votes, and parcels go by gossip as before. With every line at 5 Mbit/s, 400 peers and 500 events/s, the p99 is 945 ms, where it was 1,352.
That world first collapsed: sums were paced to a fifth of the line, which was under two a round. With every line at 1 Mbit/s, 200 peers seal nothing in rounds of 100 ms, before this change or after.

## Wrong guesses

- A seat counted itself as a near hub whatever its load, so one on a weak line never looked for another. `regressions/fast-liars` caught that, though it was written for something else.
- Making every seat wait for a certified set, and not only those that prevote unseen, bought nothing in small worlds.
- We expected busy machines to gain most. On 160 real peers with two of ten machines starved of processor time, the median fell from about 1,600 ms to 900 to 1,350, but the p99 was 7.7 to 12.8 s, against 6.8 to 7.6 before.
  Both versions missed deadlines. A role follows the line alone, and should follow the processor too.
