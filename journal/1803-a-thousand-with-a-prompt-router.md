# 1803. A thousand real peers, with a prompt router

**The question.** In [1402](1402-a-thousand-real-peers-again.md) the peers of one or two machines in 48 set the p99 and had all the misses. On one machine, [the harness's router](1800-a-starved-router.md) turned out to starve before the peers do.
A machine of 8 cores has a single thread for it, which also runs the tunnels. Was that the cause, and what is left of the tail without it? One machine has no tunnels and no council of 1,000, so it cannot tell.

**It was not the cause.** In a traced run of 90 s on seed 18101, no router that we looked at took over a third of a core. The p50 was 743 ms and the p99 1,302, with no miss and 5 hung calls.
The machines were 60% busy. The median one lost 0.5 cores to other tenants, and the worst 3.8 of its 8. Three things made the tail.

1. That machine's peers, which are 2% of all, waited 74 ms for each turn. They delivered 31% of the rounds over 800 ms after their end, where others' peers had 4 to 7%.
2. [A small region waited for single parcels](1801-sums-and-small-regions.md).
3. Two rounds of 949 were contested.

**The second question** is whether a feeder's source in the next region cures the second of those, and what the hubs' redrafts do for the third. The simulator shows neither.

The same seed ran again, traced, on other machines. They were 50% busy, and lost 0.7 cores at the median and 2.8 at worst. The p50 was 684 ms and the p99 892, with no miss and no hung call, and no round was contested under load.
Late deliveries on healthy machines in groups of 30 or more fell from 2,676 to 383. Machines and build both differ, so only that last figure says much about the cure.
The run still failed: its slowest delivery took 4,029 ms, its worst peer's p99 was 2,214, and one peer gave 50.6% of its line.

**The last question** is what the untraced release build does in three minutes on two fresh seeds, and whether the new rule of the vote keeps every stream whole through a power cut and a partition.

[The benchmarks](6601-benchmarks-of-many-commits.md#real-peers) have those three runs. Every stream was whole, and in the calm ones the world never stopped for over 0.7 s. But their p99 was 1,592 and 1,401 ms, with misses and hung calls, and one peer gave 75% of its line.
The median machine lost 1.4 cores, which is twice as many as before, and the peers of the worst waited for a core half of the time. That is the likely cause.
The runs were not traced, and the builds of [1402](1402-a-thousand-real-peers-again.md), which had 1,115 and 1,146 ms, were not run on those machines. So a regression is not ruled out.

**A p99 of 900 ms with no miss held in one run of 90 s, and was missed in both of three minutes.** The roofline on such machines is about 800 ms, which is the p99 of their calmest half seconds.
What a peer on a full machine lacks is a quick repair: it takes its downlink for swamped, and each request costs it several waits for a core. The simulator [shows little of this](1622-starved-machines-in-the-simulator.md), so it has no test.
