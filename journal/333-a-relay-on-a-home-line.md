# 333. A slow relay stopped twelve friends

**How it showed.** Twelve simulated friends on 1 Mbit/s, half of them with random ports, sealed almost nothing with no fault at all. It was the fuzzer's commonest stuck case.

**The cause.** Every seat sent its votes to every other, through a host whose line could not carry them. Heartbeats added to that.

**The fix.** In a council of 7 to 64, only seats that can be dialled add up votes. Up to 16 all still do, if the relays have declared strong lines. Relayed links always have slow heartbeats.
Random ports show only to three peers that can be dialled, so with fewer, every link between two homes counts as relayed.
Such a peer also listens to three links at most ([452](452-far-friends-could-not-publish.md)), and sends no votes to a standby while the hubs answer, since those would go through the same line.

**The test.** `a_slow_relay_does_not_stop_twelve_friends` in the lab's `fuzz` tests. Of 24 seeds, these many recovered:

| Fewer hubs and slow heartbeats, and | Recovered |
|---|---|
| Nothing more | 19 |
| Three links for gossip | 22 |
| No standbys while the hub answers | 20 |
| **Both** | **24** |

**Still open:** such a world is slow. In three runs of 40 s with both, the median event took 3.4 to 4.8 s, and 12 to 22% of the calls were not accepted. Eighteen friends on 2 Mbit/s did not publish steadily on 1 seed of 12.
`known_issue_calls_hang_among_twelve_friends_with_one_slow_relay` shows it.

**The cost.** Such friends' votes take a detour through the host, and wait for a standby if it fails. A council records its number of hubs.
