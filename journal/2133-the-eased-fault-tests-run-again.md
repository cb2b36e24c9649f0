# Some eased fault tests, run at their old sizes

Several fault tests were made smaller when their bugs seemed cured. A model ran some at their old sizes, in the simulator, at a build with ledger version 2. [2800](2800-eased-fault-tests-restored.md) has since restored them.

| Test | At its old size | Processor time |
|---|---|---|
| `slow-relay` with 20 peers, seeds 0 to 5 | All recover. Seeds 0 and 3 miss a deadline | 16 s |
| `flapping-hubs`, seeds 1 to 39 | All pass | About 35 s a seed |
| `crowded-server`, seeds 100 to 999 | Stopped early, with no failure so far | Under 1 s a seed |
| Hubs with a fortieth of a core, seeds 1 to 19 | Only seed 1 was run. It passes | About 115 s a seed |
| The slow join, seeds 135, 138 and 2 | All join too slowly. Only 135 also refuses calls, 2.4% of them, so the other two can expect the slow join alone | |
| `heal-split` with 100 peers | Publishing resumes after 7,015 ms, and peers are live after 3,931 ms. Both limits are 3,000 | About 2 minutes |

The three long searches would take about an hour of processor time together, so they need a step of their own.
