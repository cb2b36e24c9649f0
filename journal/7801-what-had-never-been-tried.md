# 7801. Five things that had never been tried

**The question.** Several features had met no liars, no fuzzer or no real power cut. A model that wrote none of them tried each.

## Liars while the voters change

The simulator has a new fault, `name_voters`. `fuzz --namings` uses it once or twice among an ambush's faults, in worlds of 5 to 13 that bear a quarter of liars. No list has more than that.

Of seeds 780,000 to 780,149, three split the world, and the fuzzer excused them: a council had more liars than it bears. But neither list had. The ledger dismisses the old voters once more than half of the named can vote, and a nominee needs about 10 s to join again.
So the usual way from one list to another leads through a council that is smaller than both. Seed 8 splits too, with no excuse.

[`swapped-voter`](../scenarios/known/swapped-voter.toml) shows it with the default settings. One of ten voters is replaced, nine bear no liar, and one liar then seals both sides of an even cut. **Ten of twelve seeds split.** Without the replacement, all twelve recover.

## Clients with old links

Clients of the whole stream and of a topic followed five kinds of change, whether they came before it or after the old voters had gone. An old link also worked once the gateway had dropped all history of that time, and when the host restarted at any whole second of the change.

It leads nowhere if the host restarts just as the next council is fixed, since the host then [signs no handover](6820-attacking-the-vote-and-the-named-voters.md). The client is told nothing false, and a fresh link works. That is now an expected failure. All these are stories on a virtual clock.
