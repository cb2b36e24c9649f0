# 1803. A thousand real peers, with a prompt router

**The question.** In [1402](1402-a-thousand-real-peers-again.md) the peers of one or two machines in 48 set the p99 and had all the misses. On one machine, [the harness's router](1800-a-starved-router.md) turned out to starve before the peers do.
A machine of 8 cores has a single thread for it, which also runs the tunnels. Was that the cause, and what is left of the tail without it? One machine has no tunnels and no council of 1,000, so it cannot tell.
