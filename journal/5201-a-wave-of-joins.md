# 5201. A wave of joins

**The problem.** A real world of 2,000 [stuck at 2,010 members](4900-where-the-time-goes.md#what-failed-at-10000) when 8,000 applied. Nothing smaller showed it.

**The simulator let newcomers in for nothing.** Every peer checks each newcomer's vote key, which takes 1.2 ms. So 8,000 joins cost each peer 10 s, and a machine with 39 peers and 6 free cores over a minute. It is now charged.

To show that among few peers, 400 newcomers joined 100 within half a second on such machines, and a join was charged ten times over. The first 60 joins stalled the world. Sponsors went on publishing, so 259 more gathered in the open rounds and stalled it again when those were sealed. With no charge the same wave was in after 11 s.

| Simulated, one run each | Calls accepted | Hung | Contested rounds | Seconds for which under half of the members were live |
|---|---|---|---|---|
| No control | 19% | 69 | 60 | 16 |
| Sponsors drop applications by the rate of sealed joins, and newcomers back off | 56% | 54 | 43 | 8 |
| The same, and waiting newcomers keep 8 neighbours | 55% | 59 | 56 | 8 |
| **Sponsors drop them by the crowd that they see** | 65% | 25 | 30 | 6 |
| The same, with a join charged three times over | 89% | 9 | 1 | 4 |

In all but the first row, sponsors also took none while their world was behind. Feedback failed because it comes a seal late, and because a stalled world then seals a window of rounds at once, which opened the door wide again. After its one stall, the chosen form let newcomers in steadily with no contested round.

**The rule.** A newcomer links to 26 random members well before it applies, so each member can tell the crowd's size from its own strangers. It takes an application with the chance that keeps joins to 30% of a processor, or 250 a second. That halves for every three rounds that [the world skips](5200-the-interval-follows-the-processor.md), down to 16 a second. A lone newcomer is always taken, and so is a member that answers an accusation.
Newcomers go on applying every 1.5 s, since a dropped application costs its sponsor no signature.

## What is left

- **The real wave was not run again, and this may not have been its only cause.** That world took just ten joins, so the 8,000 peers that followed it on the same machines may have been enough to stall it.
- The first joins come at the idle pace, before any peer has felt them. Among machines as crowded as these, that still makes one stall.
- Strangers that link to every member and never apply pass for a crowd. Ten of them among 10,000 members would leave a newcomer one try in nine, and fewer in a busy world. A cheater that applies without linking is limited only by the ledger's 16 joins for each sponsor and round, as before.
- In the last run, the links of newcomers counted only while they were heard. They now count until they are closed.
