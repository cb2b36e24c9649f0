# 9700. Ten thousand real peers again

**The questions.** One machine holds about 300 real peers, so it cannot show a committee of 2,048 with 90 hubs, nor machines that lose their cores to other tenants.

1. With [slack for a new load](9000-slack-for-a-new-load.md), [later cuts](9001-admitting-what-a-slow-world-carries.md) and [starved peers as leaves](9100-a-starved-peer-is-a-leaf.md), do 10,000 peers have a p99 of 4,000 ms with 99% accepted, and 5,000 one of 1,130?
2. Do 10,000 [seal on one vote](9003-one-vote-in-a-crowded-world.md)?
3. How much of any gain is only that of [the harness's bundles](9300-bundles-between-machines.md)? The earlier peers must run under the new harness to tell.

The smallest cluster that can tell is that of the earlier runs: 256 machines of 8 cores.
