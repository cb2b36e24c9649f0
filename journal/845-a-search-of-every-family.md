# 845. A search of every family, and the old stuck seeds

All runs are simulated, on the core of commit `b5b0f190`, with the calm of [840](840-three-checks-that-had-been-eased.md), but before its restart waited for leaving contacts, and before [841](841-an-old-disk-that-was-still-blank.md). **No seed gave a wrong answer within the bound, and none panicked.**

```
murmuration-lab fuzz --every-family --from $((930000 + 400 * i)) --seeds 2000 --max-peers 20 --lasting-contacts N
murmuration-lab fuzz --old-disks --from $((93000000 + 1000 * i)) --seeds 600 --lasting-contacts N
```

N is 0 for even i, as in a new world's file. For odd i it is 1 and 3 in turn. A host's tickets list one, the host itself, but the fuzzer still chooses its own with hindsight.

| | Every family, none listed | Some listed | Old disks, none listed | Some listed |
|---|---|---|---|---|
| i | 2, 4, 6, 8 | 1, 3, 5, 7 | 2, 4, 6 | 1, 3, 5, 7 |
| Seeds run | 7,213 | 7,248 | 1,800 | 2,400 |
| Recovered | 6,546 | 6,818 | 789 | 1,098 |
| Of those, late | 75 | 98 | 2 | 9 |
| Held safely, with too few seats | 444 | 406 | 865 | 1,084 |
| A peer was stranded | 6 | 0 | 4 | 0 |
| A newcomer was left out | 152 | 0 | 0 | 0 |
| A wrong answer beyond the bound | 35 | 22 | 128 | 218 |
| **A wrong answer within it** | 0 | 0 | 0 | 0 |
| Stuck | 30 | 2 | 14 | 0 |

Of 730 more worlds in homes (`--from 93000000 --seeds 800 --max-peers 40 --lasting-contacts 1`), none was stuck or gave a wrong answer within the bound. One left a newcomer out, and 31 were late.

**The stuck seeds** were sorted by their last status. Those that are named were traced.

| What happens | Seeds | Entry |
|---|---|---|
| Most of a newcomer's contacts are gone, lie, or have not joined. Or the same for a seat that has lost its log, and then the world holds | Most, such as 93002101 and 4931088 | 330, 540, [842](842-contacts-that-were-said-to-disagree.md) |
| A member must skip after a recovery, and has no root | 4930938 | 327, 641 |
| Slow lines | 5930585, 5932724 | [843](843-lines-that-cannot-carry-the-votes.md) |
| A newcomer is restarted with no contacts before it has joined. The library keeps its first ones, and the simulator does not | 1930917, 4931609 | [733](733-a-restart-before-the-join.md) |
| A newcomer's contacts are behind NAT, and had no relay when it was given them | 5931087, 5931766 | Here |

**Open: contacts with no relay.** Such a contact names only a private address, so the newcomer has nowhere to dial. Both seeds recover without NAT, or with one lasting contact. No fix was tried.
`known_issue_a_newcomer_joins_through_contacts_that_had_no_relay` in the lab's `fuzz` tests shows it.

## The seeds that were once stuck

Each was run with no lasting contacts and with three: the 19 of [the benchmarks](../docs/benchmarks.md), and the five of [108](108-no-hidden-server.md).

| Now | Seeds |
|---|---|
| Recovers both ways, some with late calls | 2302239 and 11 others |
| Holds as the terms allow | 2340749, 2366858, 2377465, 83081243, and 2399920 with none |
| Stuck on slow lines ([843](843-lines-that-cannot-carry-the-votes.md)) | 2332015, 82080290 with none, 83081211 with three |
| Stuck with none, since the seats have moved (342) | 2311542, 2381182 |
| Stuck with none, since two of each of three newcomers' three contacts lie (213) | 2363138 |
| Stuck, since three emptied seats have only stale contacts (540) | 84080136 |

`regressions/slow-and-quiet` with 300 ms on each line recovers on all of seeds 0 to 299, both ways.

## Late calls

Six late ambushes were looked at. In five, seats began to leave and were started again within a second, and a cut followed. In the sixth a cut followed a loss of power. That is the first group of [370](370-the-fuzzer-was-easier-than-it-said.md).

**A cure that was tried and undone.** A restarted seat votes before its fence only after a stall, and any round that it replays makes it wait for another stall. In seed 1930861 it had to replay the very rounds that its own votes had sealed, so the world moved in jerks.
We let it go on voting if the round's proof counted such a vote of its own. Of 29 late seeds, that cured one and improved one. That is too little for a change to when old logs vote.
