# 1441. Waits for the processor that outlast a round

**The problem.** Three real peers in rounds of 10 ms, on a busy machine, took events of 16 KiB at 100 KB/s or far less. One test that sends 20 MB took 470 s.

**A wrong guess,** here and in [1241](1241-a-crowded-world.md), was that waiting for a core passed for a congested line. In four traced runs the rate was never cut, and most estimates stood at 9 to 16 MB/s.
Ticks came 20 to 60 ms late, and four rules took for granted that a round is much longer than that.

| | The rule | What it did | The cure |
|---|---|---|---|
| A | Admission tightens once over 20 rounds are unsealed | That is 200 ms, which a few turns take by themselves. The ration fell to one small event a round | They count only once the first has waited for a second |
| B | A peer that is short of time signs once in four turns | One event of 16 KiB in 160 ms | Not while it has a backlog, which fills its parcels anyway |
| C | A signing takes one round's allowance | The rounds between two ticks went unused | It takes the allowance of the rounds that a turn lasts, within the ledger's limit |
| F | A seat begins two rounds in a tick | The head fell behind the clock until the window was full, and nothing could be stamped until the world went quiet | Two for each round that a turn lasts |

**In virtual time,** a game keeps 32 such calls open, among three peers with round trips of 40 ms. Each cell is one run, in KB/s. With turns every 1 or 10 ms, all rows have about 1,610.

| A turn every | 20 ms | 30 ms | 50 ms | 80 ms | 120 ms |
|---|---|---|---|---|---|
| Before | 417 | 1 | 0 | 0 | 0 |
| C alone, or F alone | 417 | 1 | 0 | 0 | 0 |
| B | 796 | 1 | 0 | 0 | 0 |
| A | 417 | 78 | 22 | 9 | 4 |
| A and B | 796 | 193 | 36 | 9 | 6 |
| A and C | 417 | 78 | 54 | 39 | 11 |
| A and F | 417 | 168 | 31 | 16 | 6 |
| All four (kept) | 796 | 1,035 | 278 | 65 | 26 |
| And [393](393-rounds-that-are-too-short.md)'s rule for full windows, which is off at busy peers | 796 | 1,035 | 224 | 111 | 26 |

**On real peers,** three of them shared one core of a virtual machine that lost about an eighth of its time to other tenants. The game waited for each batch of eight calls. Each cell is one run of 12 s, in KB/s.

| | Before | A and F | And B | All four |
|---|---|---|---|---|
| By themselves | 19 | 35 | 92 | 197 |
| Beside two busy loops | 8 | 25 | 65 | 132 |

**What is left.** A batch now takes one seal, which is 0.4 to 1 s there. Once a seal outlasts the window of 320 ms, little can be stamped, and only longer rounds help.

**The test** is `waits_for_a_core_that_outlast_a_round_do_not_choke_large_events`, in [`calls.rs`](../crates/core/tests/stories/calls.rs).
