# 5202. Retries after a hold

**The problem.** In [`heal-split`](../scenarios/heal-split.toml), publishing needed about 7 s after the cut had healed. Peers were live after 3 s, and new calls then paused for 1.5 s.

**The trace** of the busiest publisher showed that the games' retries filled the world for half a second after that pause. Its ration was cut to a quarter of its usual usage, and needed 2 s to grow back. Each refusal in those seconds brought another retry.

All runs are simulated, with 100 peers and the load cut to 29 s. Each cell gives the seconds until the last refusal, by seed, with a star where some peer also delivered a second late after the first 3 s.

| Pause; spread of the held calls (rounds) | Other changes | Seconds |
|---|---|---|
| 15; 15 | None | 7.0, 7.6, 6.9, 7.1, 7.0, 6.3 |
| 15; 15 | The ration starts at twice the usual usage | 7.4 |
| 10; 10 | It starts at three times that | 5.8 |
| 15; 15, and 10; 10, and 5; 10 | No ration is cut for 30 rounds, unless there is a backlog | 7.1, and 7.1, and 7.8* |
| 8; 8 | None is cut for 30 rounds, backlog or not | 4.1, 5.2*, 4.3, 4.1 |
| 12; 10 | The same, from twice the usual usage | 4.1, 5.9, 4.4, 4.4* |
| **15; 12** | The same | 4.5, 5.2, 4.4, 4.5, 4.3, 4.9 |

The last row was built as `c595a09c`. For 3 s after the pause, retries waited in their publishers' queues and were not refused. Shorter pauses let the held calls and the retries meet, which made some peers late.

## It was taken back

It admits more just when weak lines have the least room. These are single runs on seed 1, after other changes to the vote.

| | With it | Without |
|---|---|---|
| `heal-split`, with no lasting contacts and with three: seconds until the last refusal | 5.2, 5.2 | 6.3, 6.2 |
| `heal-minority` at 400 peers: the same | 17.9, with 5 relapses | 7.0 |

An earlier build with it also hung 218 calls in the second scenario, and had a late delivery in the first. **So publishing still needs 6 to 7 s.** The next thing to try is to allow this only where the whole world stood still, and not at peers that are catching up with one that went on.
