# 5820. Leaps under faults

**The question.** A peer now [leaps and fetches its history afterwards](5600-leaping-to-a-snapshot.md). Does every reader still get what a replay would have given it? A model that wrote none of that code read it, and then ran it.

## What was wrong

All but the last have a test that failed before its cure, in `leaps.rs` of the core's stories or of the peer's games. The last was seen on real daemons, and is asserted in the latter's `keys.rs`.

| Fault | Cure |
|---|---|
| A backfill gave up for good after four tries, if the only holder was away | It gives up only once some server has denied the round, and it waits five minutes for silent ones. Time in which the world holds does not count |
| A backfill stood still while the world held, so readers waited although a holder was there | It goes on |
| A game that returned with a full log kept only a quarter of the retention of what it had missed. Older rounds took the rest, and an exporter with a cursor got a gap | Only later rounds count against `log/past`. The folder can then take twice the retention for a while |
| Any error in opening or reading `log/past` deleted all of it, even a passing one. At an archive that may be the last copy | Damage drops only its end. A failing disk fails the start or the read, as with the first log. A repair also keeps what precedes its cut |
| Checkpoints left out keys in every ledger version. But a world with a native game stays in version 2 so that the last release can open its folders | They do so only from version 3 |
| Release 01a52e50 called such a checkpoint damage, and advised moving the log away | Its segment says format 10. To say so in every segment would have locked that release out of version 2 |

**Whom to wait for.** To wait for everyone would delay each true gap by five minutes, since in a large world someone is always silent. So a peer remembers who sent its last round. If it had no choice but to skip, it waits only for that one, once one has served it.
After a leap, after a restart and at an archive it also waits for its links, its lasting contacts and its other contacts on the roster. The price is that a reader can wait five minutes for a true gap while one of those is down.

**What is left.** A gap in `log/past` is final, since that log only grows at its end. A holder that stays away for longer is not asked again, and neither is one that is not among the links, the contacts and eight strangers. A plain test asserts the former.
The bisection also takes retention to be contiguous, so it can pass over an old stretch that one peer has, if nobody has a later one. That was read, and not run.

## What held

These ran one to three times each on real daemons, on a busy machine, with rounds of 40 ms and a module. Streams were compared with the host's by position, place and payload.

- A newcomer with the first ticket, and an archive with a fresh one, were killed at random while a reader resumed from its place. Both gave all 30,000 events once.
- A voter was killed during a keyed move, and leapt when it returned. Its retries got their first receipts, each move had one turn, its reader went on, and it had its seat again. So did its restored backup.
- `game replay` gave the same bytes at the host, that voter and the archive. After two patches it did so at a new archive, with the host gone.
- Every peer was replaced twice, each time once its successors had nothing `unfetched`. A new archive then got all history. A peer that leaves does not wait for that.
- An archive fetched history across a recovery. A second recovery then gave up the later part of that, and after `repair` its stream was the world's.
- A newcomer's disk filled at three sizes. It stopped and said why, and gave every event once it had room.
- In a world of 1,045 checkpoints, whose ledger no longer named the oldest, an archive was killed once during its backfill. Its first 6,000 events, which cover those, were the host's. It was stopped after an eighth of the 2.8 GB, which came at about 7 MB/s.
- Folders of release 01a52e50 went on into version 3, and 18,000 keys got their receipts after each kill.

A page's jump to the newest snapshot had no test. It has one in the client's stories now.

Not tried: a power cut on a real disk, a session's outbox across a leap, and a leap among more than eight peers. An archive used to read its log again once a gap was filled. Its reader waits for a backfill, and so meets only gaps that are final, and that code is gone.

## Two tests that failed once on a busy machine

Skyreach's churn test asserted that a plain reader had had its gap as soon as the game had caught up. The game goes to a snapshot at once, and the reader's gap now waits until the peer is live and has asked for those events. Under load it came 2 to 13 s later, so the test waits for it.

The daemon's test of a ban in rounds that are given up killed its peer as soon as the ban was confirmed. That happens once it is sealed, which can be before this peer's log has the block. The test now waits for the log. This cause was read, and the failure was not seen again.

## Allowances

[5701](5701-a-rule-of-a-thousand-million-steps.md) changed two bounds in `allowances.rs`. The upper bound on cheaters' steps rose by exactly the 3,000 million that the pools now hold more, and is the documented one. The rate and the honest player's outcomes are as before.
Both lower bounds, which show that the tests bite, rose in steps: from 755 to 1,503 million, and from 1,500 to 3,000 million.

Each topic has a whole burst, and with over 16 topics the rates add up to more than a world's. Pools cannot be shared, since a client of one topic sees no others. A smaller share would starve honest rules in a game with many topics, and was not tried.
The test is `known_issue_a_cheater_takes_more_steps_in_a_world_of_many_topics`. It shows the bursts, and the rates are computed.
