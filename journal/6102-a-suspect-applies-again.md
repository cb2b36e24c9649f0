# 6102. A suspect that is just back applies again

**The problem.** In `heal-minority` among 80 simulated peers, the last peer was live 5,882 ms after the heal, where 2,100 is usual and 5,600 is allowed. [5900](5900-merging-five-changes-to-the-hot-path.md) had cured a case with the same look.

**The trace.** The peer applied once, in round 266, and nothing came of it. We did not find out where that was lost. It did not apply again, since it was by then under 70 rounds behind and still listed.
Its first hellos were for rounds that were over, or too near to get into a draft. Once it was level they were for round 289 and later, and it was evicted in round 288.

| Option | Verdict |
|---|---|
| Aim every hello at the last round that can save it | A hello is gossiped, and must be early to get into a draft |
| **Apply every half second, while it is a suspect and for 4 s after it fell behind** | Chosen, for worlds beyond a full mesh. A sponsor publishes through the hubs, and drops the application of a peer that is acquitted |

Seed 1 now takes 2,053 ms, and seeds 2, 3, 5, 6 and 7 take 2,171 to 3,712. Seeds 4 and 8 each have one relapse, as they had before. That is not traced.
After a large heal some suspects will be sponsored twice, which was not measured.
