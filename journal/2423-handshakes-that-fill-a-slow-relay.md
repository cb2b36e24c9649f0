# 2423. Twenty friends behind a slow relay stalled at their start

**How it showed.** The gate failed `no_call_hangs_among_twelve_or_twenty_friends_with_one_slow_relay`, once ledger version 2 had given its one seed other hashes. At `427adc4f`, twenty friends failed on 3 of the seeds 0 to 5. All runs are simulated.

**Cause.** In the two runs that we traced, the stall came within the first 13 s. Every pair of friends tries a link through the relay for 3 s, those handshakes overflow its line, and it then paces itself at under half of its rate for some seconds.

| Trial for a link with random ports | Other changes | Seeds of 0 to 29 that fail |
|---|---|---|
| 3 s, as before | | 14 |
| **1 s** | | 5 |
| 1 s | The longer waits begin after 1 s, and outlast 8 s of the relay's silence | 6 |
| None | They begin at once, and outlast as much | 3 |

**Fix.** The second row. The last would give every world behind NAT those waits until its relay's line is measured, and never try IPv6.

**Still open.** One seed in six still stalls, which `known_issue_twenty_friends_with_one_slow_relay…` shows.

**Cost.** Behind a slow relay, a friend with random ports has 1 s in which to find a direct path.
