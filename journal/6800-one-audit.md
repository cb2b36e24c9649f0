# 6800. One audit

**The problem.** Two audits ran real daemons under faults, each with its own processes, clients, record, checks and plants. They overlapped, and neither covered the other.
Every change to the API had to be made in both, and the first one was last run at `5dd69236`. A model that wrote neither, and none of the implementation, compared them check by check.

## The options

| Option | Verdict |
|---|---|
| Keep both | Rejected. Two harnesses can catch each other's mistakes, but one that nobody runs catches nothing |
| Delete the first | Rejected. Only it checked P50 to P54, hubs, and the seven properties below |
| Run the first's trials through an adapter | Rejected. Its checks would have stayed, and the ordeal's would not have seen those faults |
| Rewrite its trials for the ordeal, and add what its checks had | Chosen. Those trials now also get cursors, look-ups, roaming readers and world time judged |

The first audit's code is at `41acd9d8`.

## Where each trial went

| The first audit's | The ordeal's |
|---|---|
| `crashes`, `thirds`, `draws`, `quitting`, `churn` | `crashes`, `thirds`, `handovers`, `reopenings`, `generations` |
| `cuts`, `storm`, `drawn_storm`, `crowd` | `odd_cuts`, `gales`, `drawn_gales`, `throng` |
| `copies`, `amnesia`, `oblivion`, `disks` | `copies`, `amnesia`, `oblivion`, `bad_disks` |
| `retention` | `oblivion` has its deaf peers and its newcomer. `retention` and `lying_game` had the rest |
| `overruled`, `owner` | `wrong_recoveries`, with additions to `walls`, `certificates` and `strangers` |
| `overload`, `narrow`, `stampede`, `starved`, `rush` | `overload`, `small_overload`, `wide_overload`, `throttled`, `arrivals` |
| `hubs`, `hub_disks` | `hub_faults`, `hub_disks` |
| `blackouts` | `lost_writes`, which watches the syncs and does not take the log's word for them |

Of its 23 checks of records, 16 had a twin. The rest are now part of P10, P13, P18, P26, P27 and P50, each with a plant.

**What differs.** The ordeal's traffic is uneven and somewhat lighter, and its snapshots have two pieces where the first's had three. It takes a delivery to be late only on the proof of a status.
The first audit held every peer that it had not struck to answering 200 or 429. Many of the ordeal's trials take a quorum away without striking those who lose it, so that check runs only in the trials that came across and in new ones.
The first audit's `overruled` was broken by look-ups that said `unknown` after a recovery. The manual now promises just that, so P13 allows it.
