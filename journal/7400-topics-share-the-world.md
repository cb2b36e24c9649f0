# 7400. Topics share the world's work

**The problem.** Each topic had a whole burst of steps, and beyond 16 topics a 16th of each rate. So one endless move in each of 1,024 topics cost every member 1,024 whole rules, or several minutes, and a cheater could keep up 64 times a world's rate.
Draws were alike: 2,560 a second, at about 7 ms each ([5820](5820-leaps-under-faults.md#allowances), [6840](6840-a-second-reader-of-draws.md#left-as-it-is)).

**What makes it hard.** A client of one topic sees that topic's events, their positions and the time. What it computes cannot depend on what other topics have used.
So if every topic may run a rule of s steps within some time, a cheater can have n × s steps run in that time. Either a rule's limit or its wait must follow the number of topics.

## The options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Equal shares of the rates alone | The bursts stay, and a busy topic among 1,024 gets five moves a second |
| Shares by positions. The gap between two of a topic's events shows how busy the rest of the world is | Nested gaps give a cheater 1 + 1/3 + 1/5 + … of the rate, which is 4.5 times. Savings must expire, timers have no position, and a topic that has been quiet takes the world to be quiet too |
| Whole rules by turns, with no lower limit | A heavy move or a timer in the backlog would wait over half an hour among 1,024 topics, and an endless move would block its player's outbox for as long |
| Members run their own topic first | The other topics would lag for minutes, and with them snapshots and dealers |
| Dealers grant heavy rules, or pace their signatures, by what they see of all topics | Idle shares would not be wasted. But a heavy move takes three deliveries, and a dealer that waits for the pace looks like one that withholds its share |
| Heavy moves are first claimed in a topic that every client follows | It needs no trust and wastes no share, and is the design to try next. Each page would follow two topics and download any flood of claims, and somebody must claim for timers |
| **Equal shares of every rate and burst, and steps that come with each event** | Chosen |

## The rule

Among n topics, each has an nth of each pool's rate and floor, and of four whole rules. Cheaters can thus take about 9,300 million steps at once, against 3,300 with no topics, and 650 million a second.
With a share of one whole rule, 1,024 topics would have left a rule under a million steps, which is ten usual moves.

Each event adds 160,000 steps to its topic's common pool, and a rule is offered at least that much of what a pool holds. So a usual move is never put off, unless `joined` runs before it, however busy its topic is and whatever cheaters do, which is more than a game with no topics promises.
The ledger bounds the events. At 2,000 a second they add 320 million steps, and at the default capacity of about 8,000 they add 1,300 million. The whole is then about half a core for usual rules, but nearly three for a game whose endless move only copies memory.

A draw cannot be divided. A draw's check and value took about 7 ms of a busy core and an application's check 1.6 ms, so an election among 24 applicants is about 55 ms.
At most 128 topics may begin a draw at one time, and 32 an election. Beyond that they take turns by the hashes of their names, at 40 draws and 10 elections a second in all.

**The price** falls on games of many topics, even honest ones. Among 1,024 a rule has 3.9 million steps, a topic draws every 26 s where it drew every 0.4 s, and its first draw can take two minutes. A busy topic whose moves each set a timer outruns its 160,000 steps an event.
A limit that is the same in a script with no network seemed better than a wait that appears only in a busy world.

## Stored games

A stored game must replay as it ran, so the rule comes with the module: tools name ABI 2 in the manifest if there are topics. A patch brings it in at a position of the stream, and is refused if an entry is too large for the new limit. A module of ABI 1 with topics stays open to the attack until then.
A game with no topics is the same under both.

A module of a later ABI used to be refused, as a faulty one is. So a peer that had not been updated would have gone on under the old rules while the others took a patch. It now stops its game and asks to be updated. Commit 82cbe12b still refuses ABI 2, and finds the difference at the patch's snapshot.

## Tests

They are in `crates/game/src/tests/topics.rs`. Cheaters with aged keys attack 3, 20 and 1,024 topics: the steps stay within the bound, every usual move is taken, and a client of one topic has the member's hash.
400 topics wish at once, and their dealer's events keep to the pace. Three games of ABI 1, with bombs, timers and draws, end in the snapshots that the game layer of 82cbe12b computed.
