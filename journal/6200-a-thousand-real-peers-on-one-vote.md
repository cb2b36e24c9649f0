# 6200. A thousand real peers on one vote

**The question.** The brief's own test, 1,000 real peers with every delivery within 40 rounds, [has never passed a run of three minutes](1803-a-thousand-with-a-prompt-router.md). Does it with one vote, the faster trees and an interval that follows the processor, and is that hot path any worse than `01a52e50` on machines that other tenants starve?
What is left of the tail, and what happens when a third of the machines are cut off or lose power at full load? One machine of 32 cores holds 240 peers at most, and starves them all alike, so it cannot tell. The smallest cluster that can is the one of the earlier runs: 48 machines of 8 cores.
