# 1402. A thousand real peers again

**The question.** In [1204](1204-a-thousand-real-peers.md) all misses came from peers on full machines that never caught up. A model showed that [hubs which had resigned were still sent their work](1401-hubs-that-resign.md),
which grows with the number of hubs, and so cannot be seen on one machine. Do 1,000 real peers now run without a miss, and what is left of their tail? The machines are as before: 48 of 8 cores.

**The next question** is whether the cures below hold on the same machines, against the build before them, and how many real clients those can serve besides.

**The third question** is whether a longer wait for some reports, or parcels that leave sooner, make splits rarer. The simulator has too few splits to tell. One run switches both on and off by the round.
