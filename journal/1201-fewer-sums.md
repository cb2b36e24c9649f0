# 1201. Fewer sums, and unchecked ones

**The problem.** A hub sent each other hub three sums for each step, and checked each with a pairing first. Sums were most of a hub's packets, and the check was on every event's path, twice.

These are simulated runs of `skyreach` at 1,000 peers for 5 s, one each, as p50/p99 in ms.

| Change | Latency | Sums from a hub, for each step |
|---|---|---|
| Before | 604/723 | 3.0 |
| Sums go unchecked, and a publisher wants [two acknowledgements](1285-one-acknowledgement.md) | 600/715 | |
| And a hub drafts once every report is in, without waiting for its timer | 596/702 | |
| **And a sum goes when 90% of the hub's clients have voted, or else after 0.6 rounds. Stragglers wait 1.5.** [1204](1204-a-thousand-real-peers.md) halves the first wait | The same | **1.8** |
| At 80% instead | 608/732 | |
| At 86%, or after 0.8 rounds | 618/727 | 1.2 |
| Whatever has come, every 5 ms | 594/710 | 3.4 |

**The wrong guess** was that gathering costs much latency. Sending at once gains 2 ms at the median for twice the packets, since the quorum waits for the far seats anyway.

Only the whole certificate is now checked. If it is false, the hub cannot blame the sender of an unchecked sum. It sends `CheckSums`, and for five minutes all hubs check before they send, as they used to.
A forger thus costs one round trip in that time, and is then found by halving.

## Hubs' other packets

- A hub passes its parcels to the feeders at the cutoff, or when a datagram is full, and not one by one. That saved 24% of its packets of parcels. The round waits for its last parcel in any case.
- A peer that has a proof from its hub pushes it only to its children, since the others have hubs too.
- A seat gets a draft and two certificates where another subscriber gets one proof, so a hub counts it as four when it says how full it is.
