# 900. A slow timer stayed slow on a line that reorders

**How it showed.** Simulated, in a world of four. One peer's timer ran at 0.5 or 0.85 of the true pace, and each of its datagrams took a random time longer.
The table has the runs, of 16, in which it corrected its timer within 30 s, and the time that the slowest took.

| Jitter | Before [801](801-restarts-that-looked-like-a-slow-timer.md) | With 801 | Now |
|---|---|---|---|
| Up to 120 ms | 16, 5.7 s | 16, 9.1 s | 16, 5.7 s |
| Up to 200 ms | 16, 5.7 s | 12 | 16, 5.7 s |
| Up to 300 ms | 16, 7.1 s | 1 | 16, 7.1 s |

With 801, a true timer was also corrected in 3 runs of 24. It was in none before, and is in none now.

**Cause.** Every overtaken heartbeat ended the measurement of its link's pace, which needs 0.4 s.

**Fix.** Only one whose number is 16 or less does. A run's first heartbeats have such numbers.

**Liars** gain nothing from either rule. Each can spoil only its own link's measurement, as it could by silence.

**Test.** `a_slow_timer_is_corrected_on_a_line_that_reorders_heartbeats`, in the stories' `calls.rs`.

**Cost.** None was measured.
