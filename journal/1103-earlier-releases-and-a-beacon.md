# Earlier measurements, and the price of doing without a beacon

The manual keeps only the latest figures, and only the design that was chosen. These passages stood in it at commit 01a52e50.

## Real peers

"The last release" is `9709835`. [The benchmarks](6601-benchmarks-of-many-commits.md#real-peers) give the command and the workload.

These runs are on one machine of 32 cores (AMD EPYC), with real joins and 30 s of load. They keep about three quarters of the cores busy. *Stolen* cores are those that the machine's other tenants took.
The two rows of 240 peers ran in turn, under the same harness.

| Peers | Commit | Seeds | p50 (ms) | p99 (ms) | Calls accepted | Hung calls | Upload | Stolen |
|---|---|---|---|---|---|---|---|---|
| 240 | `058a7aa` | 18201 to 18203 | 892; 730; 1,042 | **3,736; 1,413; 2,220** | 98.0%; 100%; 100% | 49; 0; 0 | 2.27; 2.13; 2.23 | 1.2; 0.1; 1.9 |
| 240 | The earlier `ad24e1c` | 18201 to 18203 | 1,376; 1,005; 1,029 | 3,732; 2,090; 1,928 | 99.9%; 100%; 100% | 129; 0; 0 | 2.16; 2.25; 2.26 | 4.2; 0.2; 0.6 |
| 175 | `6588a15` | 14201 to 14203 | 664; 702; 691 | **875; 948; 988** | 100% | 0 | 2.28; 2.23; 2.30 | 0.6; 0.9; 0.3 |
| 175 | The last release, `9709835` | 7501 to 7503 | 5,281; 5,571; 4,962 | 14,534; 14,796; 16,923 | 24%; 26%; 30% | Over 15,000 | 8.5; 7.9; 6.5 | 0.1; 0; 0 |

Only the third row passed the scenario's conditions. The runs of 240 peers had no miss. One run of the last release broke a promise, and which was not recorded. [The journal](1601-two-hundred-peers-and-a-lull.md) has runs of 200 peers.

These runs of 175 peers compare two commits in turn on such a machine, with the seeds 31001 to 31003 and without link-time optimisation. All passed the scenario's conditions. Every call was accepted, none hung, and no run had a miss.

| Commit | p50 (ms) | p99 (ms) | Upload | Stolen |
|---|---|---|---|---|
| `427adc4f` | 646; 647; 632 | **833; 822; 881** | 2.38; 2.33; 2.35 | 0.7; 0.3; 0.2 |
| The later `b69accee` | 690; 656; 642 | **912; 826; 830** | 2.35; 2.35; 2.35 | 1.3; 0.3; 0.3 |

On a busier host, `f4b73980`, which lies between the two, had a p99 of 1,032, 1,101 and 1,427 ms with 1.7, 1.1 and 5.8 cores stolen. The last of those runs failed the conditions.

Two runs of `9709835` with 1,000 peers kept their machines 75% busy. Their p50 was 6,079 and 6,153 ms, and their p99 17,150 and 19,205 ms. They accepted 44% and 50% of the calls, with uploads of 6.6 and 6.0, and failed.

## A beacon

[The draw](../docs/math.md#the-draw) of a council takes the chain's hash for its seed, which liars can grind.

A seed mixed from seats' unique signatures (RANDAO) leaves liars only a few bits, by withholding. A draw then needs
10⁻¹⁵, which is 10⁻⁶ over a year's 500,000 draws with 11 bits to spare. For the stalest council:

| Seats | Seed | f | q when fresh | No quorum after an outage of 35% | 38% | 40% |
|---|---|---|---|---|---|---|
| 1,024 | Beacon | 180 | 603 (58.9%) | 3 × 10⁻⁴ | 0.08 | 0.45 |
| 1,024 | Chain | 218 | 622 (60.7%) | 0.02 | 0.47 | 0.89 |
| **2,048** | **Chain** | **352** | **1,201 (58.6%)** | **4 × 10⁻⁸** | **0.009** | **0.34** |
| 2,048 | Beacon | 305 | 1,177 (57.5%) | 2 × 10⁻¹¹ | 0.0001 | 0.05 |

At equal risk a beacon would save [about a quarter of the seats](1281-hubs-a-few-at-a-time.md#a-lot-that-cannot-be-ground). Twice the seats buy more than it would, and need no second protocol, with its turns and its bits to count. They cost twice the votes,
128 more bytes in each proof, and 1 ms more to check one.

## Predicted and observed misses

[The math](../docs/math.md#predicted-against-observed) has the method and the plot.

- The observed chances span nearly four decades, from 10⁻¹ to 2 × 10⁻⁵, and **all are on the safe side**.
- The bound is loose. For any peer, it runs 11 to 18 rounds later than what was seen, and is still 1 wherever there was a miss.
- Its main term, for one straggler, one round and one parcel, is a sharper test. Only at 30% loss are there misses left once it starts to
  fall. It is then 11 or more times too high, and falls faster than they do. [Its first form](71-the-council-for-users.md) was too low there.
- The longest waves took 1.5, 1.8, 1.9 and 3.8 rounds, of the W = 7.6 allowed. That is 3,000 deliveries, so it supports the first
  assumption to about one in a thousand, and no further, and only at this size.
- At 20% and 30% loss the vote itself is slow, and rounds are delivered in bursts: 608 and 242 of them, for 1,100 rounds. That delays acceptance, which the bound does not cover.

## Backdated bids

In the `stamp_past` runs, which used an earlier form of the vote, cheaters tried 1 to 16
rounds evenly. Among 1,000 peers they gained up to 4 rounds. Among 10,000, where they keep every round contested, 2,915 bids were
delivered 1 to 3 rounds back, 829 4 to 6 back, and 44 7 to 9 back. With all the ways together, a few went as far as 13 back. So they gained **up to 1.4 s**,
counting the tick.

## The simulator beside real peers

This table sets [the model of the processor](55-simulator.md#the-processor) beside real runs of `skyreach` at `77618c8` and `8d3d7b3`, with the costs of that time, on one machine of 32 cores, with `other_cores = 2.5` for the harness.
Each cell has the range of three seeds, in ms. The real figures are from runs that lost under one core to other tenants.

| Peers | Real p50, p99 | With the default costs | With those of [`busy-machines`](../scenarios/busy-machines.toml) |
|---|---|---|---|
| 175 | 864 to 914, 1,412 to 1,933 | 568 to 585, 702 to 715 | 646 to 680, 834 to 1,118 |
| 200 | 1,028 to 1,114, 1,962 to 2,608 | 567 to 838, 839 to 1,284 | 738 to 751, 1,044 to 1,370 |

## The model's estimates

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### The draw

The seats go to the members whose keys hash lowest under a seed. With L liars among those who can sit, the number that one seed
seats is hypergeometric:

    P(more than f) = Σ over k > f of C(L, k)·C(n − L, s − k) / C(n, s)

**The seed is the chain's hash, and liars can grind it,** by varying an event of the round that ends an epoch. We do not try to stop
that. We count it: f is the least number for which 2⁸⁰ tries together stay under 10⁻⁶, so that one try has 8 × 10⁻³¹. For 2,048 of 10,000,
where 205 liars are expected, **f = 352 and q = 1,201**.

- *Why 2⁸⁰ a year.* A try takes about 35 hashes, since a seed that seats few of the first liars can be dropped. So that is 2⁸⁵ hashes, or 10¹⁸ a second
  all year. In a busy world they must also be made while the round is open. A quiet world's chain can be foreseen.
- *Withholding* a parcel, *rejoining* and *forcing a handover* each give another seed, which is one more try.
- *Choosing keys* is no use, since a key is on the roster before the seed that ranks it is known, and changing one changes the seed.
- *Outstaying* honest seats is no use: see below. Outstaying honest *members* raises L/n, which is what the setting bounds.
  So do honest members that only follow.

A beacon, whose seed liars cannot grind, [would save about a quarter of the seats](1103-earlier-releases-and-a-beacon.md#a-beacon), but needs a second protocol.
Measured with `blst` on a busy Xeon: signing takes 0.18 ms, adding a
signature to a sum 0.02 ms, checking one 1.1 ms, and checking a proof of 1,201 seats 3.0 ms
(`cargo test --release -p murmuration-chain --lib -- --ignored --nocapture how_long`).

### Latency and upload

These are estimates. The 99th percentile of latency is a round, the wait for a draft or the stable age, the two steps of the vote, near round trips to hubs and
followers, and 5(ε + d) round trips for repairs. Each step waits for the nearest quorum, on a globe like the reference one, which is how liars cost time.
Upload is a little over one copy of each parcel, two packets' headers for it, its name from each source, the heartbeats, and the votes, sums and proofs.

| Simulated, at 2,000 events/s | p99 in ms: planned | Simulated | Upload ÷ payload: planned | Simulated |
|---|---|---|---|---|
| 400 peers | 652 | 645 | 2.6 | 2.30 |
| 10,000 | 721 | 727 and 791 | 2.76 | 2.16 |
| 10,000, `stale-views` | 945 | 1,689 | 2.83 | 2.73 |

The estimate takes every round to be sealed in its first attempt, and every large world to have strong lines. So it is close on a sound network, and too hopeful for a damaged one.
benchmarks.md has measurements at scale.

### At a million peers

This is on paper only. The spread and the council scale: four far pushes in place of two, still 32 links, and the same 2,048 seats, of which 376 may lie.
The stalest council outlives an outage of 35% in all but one case in 100,000. The wave is less sure, since a proof starts from 0.2% of the peers.
**The roster breaks first**, because everyone keeps all of it.

1. **Joining, at about 200,000.** A newcomer fetches a checkpoint of 160 bytes a member or more, 96 of them the vote key, and a fetch is
   limited to 32 MiB. Without that limit, it would be 160 MB for each of 830 newcomers a second.
2. **Churn, at about the same size.** At 5% a minute, a million peers make 830 joins a second. Every peer checks each one's proof of
   possession, which takes over 1 ms: a whole core, and a fifth of one at 200,000.
3. The roster refuses members beyond 2²⁰.

The cure is to list only a sample of the players, and to have the rest follow the proofs without being on the roster.
