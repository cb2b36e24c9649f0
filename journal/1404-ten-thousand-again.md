# 1404. Ten thousand again

At `80f93c14`, 15 s of `skyreach` among 10,000 simulated peers had a p50 of 650 ms and a p99 of 748, on seed 13301. At `49cf84c6` it has 667 and 764, on seed 14301.
The difference is about the 14 ms by which [parcels now leave sooner](1402-a-thousand-real-peers-again.md). That pays on real machines, and the simulator has few of the splits that it prevents.

**Open.** In that run, and in `clients` on the same seed, the newcomer 10022 had delivered nothing when the run ended. It has not been traced, and we do not know whether it would have joined later.
It has no test, since the run takes 50 core-minutes:

```
murmuration-lab sim scenarios/skyreach.toml --peers 10000 --seconds 15 --seed 14301
```

[1660](1660-an-adviser-that-goes.md) has the likely cause, and its cure.

With that cure, the same run passes at `5d59fc16`, with a p50 of 657 ms and a p99 of 749.
