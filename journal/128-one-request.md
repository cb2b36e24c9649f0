# One request for a round, and parts that own their state

**Problem.** `Peer` had 36 fields and methods in 16 files, and four loops asked again for what an open round lacked: for its proof, for its list, hedges for its list, and for a suggestion's parcels.
Slower heartbeats ([114](114-roles-follow-lines.md)) had also left too few tries for the bound on misses at 12% loss. All figures are simulated, and most are one short run.

## The parts

The open rounds, the ledger and the clock are one `Replica`. `Spread`, `Voting`, `Publisher`, `Membership` and `Catchup` each own their state, and work on the replica. `Peer` has 18 fields and routes.
The move (`95b8498b`) was not quite pure. Four of six compared runs gave the same report, and the two with contested rounds did not, because a suggestion now leaves after all rounds' steps in a tick.

## One request

A peer that lacks a round asks one question, and gets the proof and the list together. Drafts, suggestions and answers are the same type of list.

| Chance of a miss, 10,000 peers | Before | After |
|---|---|---|
| The reference world | 4 × 10⁻¹³ | 6 × 10⁻²² |
| 12% loss, a tenth of the links dead | **1 × 10⁻⁷** | 6 × 10⁻¹³ |

We had meant to cure the second row by faster heartbeats under loss. Taking a stage out gave four more tries, and needed no new rule.

**It let liars cause traffic.** A link that claims a far head made a peer ask for twelve rounds, each on its own timer. Believing only a quarter of the links (`2a781131`) stopped that, and
raised the chance of a miss with a fifth of the links dead from 8 × 10⁻¹⁰ to 6 × 10⁻⁸. So any link is believed again, and the requests leave together.

## Heuristics, each switched off (`8face6ad`, `196b45ee`)

| Heuristic | Run | p99 in ms, with | Without | Verdict |
|---|---|---|---|---|
| A publisher reminds links of its pushes | `dropouts`, 40 peers, two seeds | 1,587 and 2,078 | **1,145 and 1,385** | Removed. A repaired parcel is a late one, and contests its round |
| Waiting while parcels still pour in | `slow-network`, 60 peers | 1,081 | 1,081 | Removed |
| Asking links whom they are near | `skyreach`, 3,000 peers, 600 seats | 681 | 679 | Removed, with two messages. Random members are tried instead |
| Any search for near peers | The same, two seeds | 693 and 681 | 706 and 688 | Kept |
| Hubs' echoes | `stale-views`, 1,000 peers | 1,059 | 1,282, with 5 contested rounds | Kept |
| Hubs wait longer after a late report | `peak-power-loss`, 1,000 peers, two seeds | 1,127 and 984 | 1,126 and 1,523 | Kept |
| Two echoes of a hub's proof | `skyreach`, 3,000 peers | 693 | 723 | Kept |

The trees' handling of two councils at once, and a preference for links with seats, went without a run of their own. The first was left from when feeders changed with each council.
