# Where the textbook fails

All runs are simulated, at `ed23ad7`, with seed 1. On later commits add `--protocol textbook`, and
expect figures that differ a little. The files in `scenarios/textbook/` were added after the tag.

## Message bloat

    murmuration-lab sim scenarios/textbook/unlimited.toml --rate R

![Upload against event rate](plots/textbook-bloat.svg)

With uplinks that never fill, 100 peers send 2.8, 22.5 and 76.3 Mbit/s each at 5, 50 and 200
events/s: 480 to 860 times the payload. At that slope 2,000 events/s needs about 700 Mbit/s from
every player, before the larger K and TTL of 10,000 peers. On the reference uplinks the excess is
dropped instead, and [events go missing](01-textbook-baseline.md) from 50 events/s on.

## Stale views

`scenarios/stale-views.toml` without churn, with `dead_links` varied, and
`--peers 300 --rate 5 --seconds 20`. Loss is 5%.

![Worlds against dead links](plots/textbook-stale-views.svg)

| Dead links | 0 | 10% | 50% | 70% | 80% | 90% |
|---|---|---|---|---|---|---|
| Events skipped, summed over peers | 0 | 0 | 0 | 0 | 299 | 4,394 |
| Worlds | 1 | 1 | 1 | 1 | 2 | 47 |

**We expected misses at 10%, and saw none** in 27,300 pairs. The effective fanout does fall below
the lemma's bound there, so the proof is void. But the lemma is generous, every event is relayed for
many rounds, and the view forgets a peer that does not answer. The textbook buys this tolerance with
the bloat above. Under load we could not tell the two failures apart: at 100 peers and 200 events/s
there were 891 misses with a tenth of the links dead, and 1,384 with none. What matters for Skyreach
is that when a miss does come, nothing tells the peer.

## Clock skew

    murmuration-lab sim scenarios/textbook/clock-near-max.toml

![Median (blue) and p99 (orange) latency; the jump is at 10 s](plots/textbook-clock.svg)

| One peer's clock jumps | Calls accepted | p99 latency | Longest stall |
|---|---|---|---|
| Three hours ahead | 124 of 124 | 1.76 s | 1.5 s |
| To zero | 124 of 124 | 1.70 s | 1.5 s |
| Almost to the maximum | 90 of 124 | 3.91 s | 5.4 s |

Every clock takes the maximum that it hears. That heals the first two jumps within a round or two,
which we had not expected. The third drags every clock to the end of time for good. All later events
then tie, and sort by their publisher's key: the old ones wait behind any newer one with a smaller
key, and publishers whose key has been passed are never delivered again. One packet does this.

## A silent skip after a partition

    murmuration-lab sim scenarios/textbook/partition.toml

A quarter of 100 peers are cut off for 5 s, at 5 events/s. Both sides go on accepting and delivering,
and all 124 calls succeed. The checker finds **two worlds** and 550 skipped events. Of those, 40 came
with no report at all. The other 510 came with a `late` gap, which tells a game that its world is
intact. Real processes do the same: in the demo, pausing one of seven peers for 4 s made 18 of 297
compared world hashes differ.

No choice of K or TTL helps here, since a peer cannot tell a quiet world from a cut. That is why the
final protocol [votes](30-vote.md) before it delivers.
