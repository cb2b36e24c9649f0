# 1204. A thousand real peers

**The question.** One machine of 32 cores now runs 200 peers with every call accepted, but it is full there. A council of 1,000 has 64 hubs with 16 seats each, where one of 200 has 28 with 7.
Only more machines can show whether 1,000 real peers hold, and what their tail is made of. The last release collapsed on 48 machines of 8 cores, so these runs use the same.
