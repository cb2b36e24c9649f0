# 1003. A slower world does less work

**The problem.** [1002](1002-lateness-is-not-failure.md) stops a busy world from adding to its own load, but a world that needs more processor time than it has still falls behind for good. A profile of real peers gave BLS 38%, the kernel 11%, Ed25519 10%, QUIC 9%, the C library 8%, the core 8% and the disk 4%.
Most of that goes by the round, so refusing events saves little. There must be fewer votes.

## Options

| Option | Result |
|---|---|
| Slow all clocks, so that rounds get longer | It needs a schedule on which all agree, just when agreeing is hard. Not built |
| **Publishers use every second or fourth round (the *stride*), and the empty rounds share the next one's signature (a *span*)** | Chosen. Nobody has to agree on it, since a longer stride's rounds are among a shorter one's. With a stride of 2, BLS fell to about 20% |
| Check BLS signatures in batches, or add votes up unchecked | Not built. It lowers the cost of a round, and so moves the edge, but does not help beyond it |
| The AVX-512 backend for Ed25519 | Not used: it lately had a bug that gave wrong results |
| Another allocator (mimalloc) | 2 to 3% less processor time, and 47 MB of memory in place of 24. Dropped |
| Link-time optimisation of the whole program | No gain that could be seen, and two builds took 480 s. Dropped |

A span also wakes a quiet world with one vote, where some 16 postponed rounds each had their own. Its byte replaces the flag for a whole batch, with the same values for one round and for 16, so stored proofs still verify. [1120](1120-attacks-on-votes-of-several-rounds.md) has the attacks on it, and what it costs under cheaters.

## Tuning

These are single real runs of 20 s, with 80 peers on 10 cores that other work shared, so only large differences count. Latencies are p50/p99 in ms.

| Question | Runs | Chosen |
|---|---|---|
| Does it help? | 1002 alone: 89.5% accepted, 3,703/8,266. A first stride of 4: 98.8%, 1,581/4,759 | |
| Send a parcel each round, or hold events to the stride's end? | 1,640/3,463, against 995/2,490 | Hold |
| Tick 1, 2 or 4 times as slowly, at a stride of 2? | 9.9, 9.8 and 9.3% of a core; p99 2,559, 2,073 and 2,154 | As slowly as the stride |

These are real runs of 20 s on a machine of 32 cores.

| Peers | Longest stride | Accepted | p50/p99 | Cores stolen by other tenants |
|---|---|---|---|---|
| 175 | `9709835` | 10.9% | | 2.0 |
| 175 | 2 | 100% | 886/1,332 | |
| 200 | `9709835` | 2.3% | p99 18,102 | 2.1 |
| 200 | 1 | 77% | p99 8,076 | 0.7 |
| 200 | 2 | 64% | p99 14,381 | 2.6 |
| 260 | 2 | 91% | 3,424/7,323 | |
| 260 | **4** | 99.86% | 1,633/4,086 | 0 |

A stride costs latency where it is not needed. Forced on 80 simulated peers with idle machines, strides of 1, 2 and 4 gave 567/725, 619/885 and 715/947. So it doubles only with slack, and all publishers try a shorter one together, less often after each failure.

## Wrong guesses

- That an overdue vote is reason enough for a stride. A cut or dead hubs also stall a world, and a stride then only delays the recovery. It takes slack too.
- That seats should wait for a draft before voting on an empty round. A lull was then split between those that had one and those that had not.
- That a sum could be checked against the council of its last round. That round may lie past the window, and a hub panicked.

## The result

Real, on a machine of 32 cores (AMD EPYC), with real joins and 30 s of the reference workload. Old and new ran in turn, on seeds 7301 to 7303. This build had link-time optimisation.

| Peers | Build | Accepted | p50 | p99 | Misses | Hung calls | Upload | Mean peer's share of a core | Stolen |
|---|---|---|---|---|---|---|---|---|---|
| 175 | `9709835` | 6.9; 15.9; 23.4% | 2,624; 6,373; 6,347 | 18,558; 25,905; 16,064 | 1,085; 23; 0 | 19,352; 16,009; 19,993 | 24.2; 11.3; 7.9 | 14.1 to 14.4% | 0.3; 0; 0 |
| 175 | New | 100% | 839; 808; 820 | 1,246; 1,547; 1,264 | 0 | 0 | 2.15; 2.19; 2.18 | 12.0 to 13.0% | 0.1; 0; 0 |
| 200 | New | 99.98; 100; 100% | 1,017; 1,034; 981 | 2,535; 3,231; 1,865 | 0 | 0 | 2.16; 2.22; 2.17 | 10.4 to 10.8% | 0.2; 0; 0 |

The final code, without link-time optimisation, was slower on other machines of the same kind, and it is not known which of the two is the cause. Only the last two rows ran in turn.

| Peers | Build | Seeds | Accepted | p50 | p99 | Hung calls | Mean peer's share of a core | Stolen |
|---|---|---|---|---|---|---|---|---|
| 175 | `8d3d7b30` | 7401 to 7403 | 99.99; 100; 100% | 1,072; 1,034; 896 | 3,331; 2,857; 1,679 | 1; 0; 0 | 11.2 to 11.5% | 1.2; 1.6; 0 |
| 200 | `8d3d7b30` | 7404 to 7406 | 99.99; 99.99; 100% | 1,049; 1,114; 1,028 | 1,962; 2,452; 2,608 | 0 | | 0.1; 0.3; 0 |
| 175 | `9709835` | 7501 to 7503 | 24.0; 25.9; 29.5% | 5,281; 5,571; 4,962 | 14,534; 14,796; 16,923 | 20,711; 18,587; 15,105 | 14.3 to 14.5% | 0.1; 0; 0 |
| 175 | `77618c8e` | 7501 to 7503 | 100% | 906; 914; 864 | 1,933; 1,883; 1,412 | 0 | 11.4 to 12.1% | 0.1; 0.1; 0 |

No run of the new code had a miss or a violation. Three of the six old runs had a violation: two of progress, and one whose kind was not recorded. **`77618c8e` is the new baseline.**

**Recovery.** In the runs of 200, the load fell to a tenth after 30 s. From 5 s later the p99 was 1,000, 956 and 1,520 ms, with no call refused. The third is over the usual 1,300, and was not traced. How soon a refusal comes was not measured.

**Where the limit lies.** The peers still take 20 cores, and wait for one for an eighth of the time. With idle machines the same protocol gives a p99 of about 700 ms, so the rest must come from cheaper rounds. 1,000 real peers have not been run again.
