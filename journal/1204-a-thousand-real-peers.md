# 1204. A thousand real peers

**The question.** One machine of 32 cores now runs 200 peers with every call accepted, but it is full there. A council of 1,000 has 64 hubs with 16 seats each, where one of 200 has 28 with 7.
Only more machines can show whether 1,000 real peers hold, and what their tail is made of. The last release collapsed on 48 machines of 8 cores, so these runs use the same.

## The first run

It was at `3f565031` with tracing added, for 90 s, on seed 13101. The machines were 53% busy, but other tenants stole from 0.1 to 3.4 of each one's cores, and 0.8 at the median.
The world held, with a p50 of 829 ms and a p99 of 1,985. It accepted 99.5% of the calls. There were 95 hung calls and 61,172 misses in 175 million, and no violation. A peer took 13% of a core.

| From a round's end (ms) | p50 | p99 |
|---|---|---|
| A hub drafts | 199 | 425 |
| A seat has the set | 341 | 602 |
| A hub has a certificate | 422 | 578 |
| A hub has the proof | 654 | 831 |

The tail had three causes.

1. **Five rounds were contested, and in three of them all hubs had the same draft.** It had waited for reports, and the next round's draft overtook it. Seats take that to mean that a draft is lost, and half of them voted for their own pools.
2. **A quarter of the peers used a stride, in a world that needed none.** A peer's own machine delays all its hops, so it took the world for slow. Its events waited for up to three rounds.
   As a hub it sent no empty reports in the other rounds, for which the rest then waited, and it passed off late reports as punctual.
3. The peers of the two machines that lost over 3 cores fell 3 s behind for about 20 s. Those machines were full. This is not cured.

## The cures

`uneven-machines` is a simulated world that was fitted to this run. Its drafts came after 196/511 ms, and it had the same contested rounds. These are p99 in ms, at 500 peers for 12 s, on seeds 1 to 3. Each row adds to the one before.

| Change | p99 | Contested rounds |
|---|---|---|
| None | 1,435; 1,488; 1,385 | 1 |
| Drafts leave in order | 1,474; 1,504; 3,041 | 2 |
| Heartbeats give each peer's delay, and the stride and tardiness go by the neighbours' median of that | 1,109; 1,270; 1,064 | 1 |
| A draft waits only if the missing reports could decide on a tardy parcel | 1,196; 1,270; 1,064 | 1 |
| A slow hub says so in its pongs, and is chosen less | 1,676; 1,123; 1,331 | 1 |
| Its slowness counts toward its reports' tardiness | 1,180; 1,121; 1,403 | 0 |
| That wait is half a round, and not three. A certified set beats a hasty suggestion | 1,100; 1,297; 1,496 | 0 |
| **A hub gathers votes for 0.3 rounds, and not 0.6** | **1,133; 1,097; 987** | 0 |

Only the third row and the last stand clear of the noise. The last also gains 20 ms at the median, for a fifth more sums. Sending at 80% of the clients gained nothing, and a lower bound on the wait for late reports brought contested rounds back.

The run of 3,041 ms showed a fault of its own. Stragglers completed a quorum just as the seats timed out, so half were locked, and the suggestions had already left. Two more attempts failed.
Hubs now send stragglers at once when the votes are split, and in the first two retries a seat prevotes a certified set that it has.

Afterwards one round in 806 was contested, over four more seeds. Its parcel had a single reporter. Hubs could tell each other whose reports they lack, and so tell a late report from a lost one. That was not built.

## Three of those went too far

`famine` slows all machines at once, and then had 680 hung calls. The neighbours' median lags such an onset, so half of the hubs marked their reports as tardy, and ten rounds were contested. These are single runs of it.

| Change | Hung calls | Contested rounds | p99 (ms) |
|---|---|---|---|
| Tardiness goes by a hub's own slack again, and the wait is three rounds again at a sluggish hub | 131 | 3 | 3,943 |
| And slowness is ignored while the world is slow, and the tick follows the stride again | 0 | 1 | 3,052 |
| **And the stride goes by a peer's own slack, up to four times the usual one** | 0 | 1 | 2,961 |

## The later runs

These were at `c304a885`, and so before that repair. [The benchmarks](6601-benchmarks-of-many-commits.md#real-peers) have their figures. Eleven machines lost over a core in each of the two calm runs.
In the best half minute, each second's p99 was from 820 to 940 ms. The worst peer's p99 was 33 s, and a peer on a machine that lost 3.9 cores had not caught up when its run ended.
A peer that is behind replays besides its other work, so it should shed that work first. That was not built. **A p99 of 900 ms with no miss was not reached.**
