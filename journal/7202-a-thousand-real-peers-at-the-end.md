# 7202. A thousand real peers, with starved publishers that sign first

**The questions.** The tail of [the last runs of 1,000](6200-a-thousand-real-peers-on-one-vote.md) was mostly calls made on starved machines. On one machine, [signing first](7201-starved-peers-and-their-leads.md) takes a starved publisher's lead from 650 ms to under 150.

1. Does the shorter lead hold where the machine also delays packets on their way out, and does the rule for a starved sixth stay off among half-busy machines? One machine has no tunnels, and starves peers only by their turns.
2. Does the final build pass `skyreach` with a p99 of 900 ms?
3. Why did the loss of a third stop the world for 4.7 s? The simulator gives 0.7 to 1.8 s.

The smallest cluster that can tell is that of the earlier runs: 48 machines of 8 cores.
