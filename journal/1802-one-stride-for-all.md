# 1802. One stride for all

**The problem.** Each publisher chose its stride alone, and counted its own failed tries of a shorter one. In a real run of 215 peers on a full machine, the mean stride stood at 1.2, 1.4, 2.3 and 2.9 for one to four seconds each.
A few publishers keep a round in use, so the others waited up to three rounds longer and saved nothing.
The world also tried a stride of one again every 8 to 11 s. Each try made deliveries 200 to 800 ms later for over a second, where a stride of two costs at most 100 ms.

| Option | Verdict |
|---|---|
| Hubs judge the world by how late their reports are, and tell their seats | It would react in 3 rounds, and not 10. But it needs new fields in three messages, and gives hubs a new power |
| Infer the others' stride from the sealed rounds | It needs no message, but small rounds are too noisy |
| **Heartbeats give the stride that a peer wants, and each takes the median of its neighbours that vote** | Chosen, for one byte. A minority of liars cannot move it |

A peer still takes its own wish for the first ten rounds, so that a real overload is met no later than before. After a failed try the stride is kept for 300 rounds, and after more for 1,200, or a quarter of that for a stride of four. That wait ends when the load halves.

The gain was not measured by itself, since [the router's cure](1800-a-starved-router.md) came at the same time.
