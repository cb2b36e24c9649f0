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

## After the cure

With [the cure](7700-a-handover-keeps-its-tolerance.md), seeds 780,000 to 780,299 gave 285 recoveries, 15 safe halts with too few seats running, and no split. One call of seed 780,215 was late.
Seed 8 was the fuzzer's own fault: it drew its list among the peers that ran, and so named three. It now draws among all.

## Two shifts of hubs

`fuzz --two-shifts` sets the ambushes of `--large-councils` on 388 to 410 peers with 72 seats, which is just enough for [two shifts](6000-two-shifts-of-hubs.md). Half of its seeds have liars, half have even cuts, and half a network that reads votes.
Seeds 780,000 to 780,011 all recovered with nothing late, at `8e68e9ba`. One run of 2,300 peers with the default council, liars and cuts was given up after its first simulated second, for want of cores.

## Terse logs

The ordeal's new trial `terse_logs` cuts a daemon's power as its log takes [format 11](6302-terse-records.md), and then everyone's, while disks stand still. What was not synced is lost, whole or by sectors. With seed 780002 it kept every promise over 10,036 events and 12 cuts.
Its first form also waited for two rounds in a period, which a busy machine never reached. No disk here tears the header's own sector.
