# Joining with slack

All figures are simulated.

## The problem

After [the last tuning](16-catch-up.md), newcomers still made the tail at 10,000 peers. A peer counts as
healthy 10 s after its start, and a run has over a thousand arrivals, so the slowest in a thousand decides.

To see that cheaply we padded the ledger of a 250-peer world to the size of 10,000 members, and had about
70 peers join and 50 return, from up to 58 s away, at 2,000 events/s. We logged each until it was *level*:
within 10 rounds of the foremost peer, and never again 15 behind. The bad network is that of `stale-views-20`.

The logs showed one shape. Every step waited for the one before, and then for its slowest server:

- A survey of snapshots, 0.7 s whenever one adviser was silent. Then the checkpoint, from one server at 128
  chunks a round trip: 2.5 to 4.3 s. Then directions again, from another guide with other advisers.
- Each stage began from nothing, and found the same dead servers again.
- A last chunk that was lost cost 350 ms, whatever the round trip.

## What we built

- **Fetching runs ahead of believing.** Stages and their test are as before. But pieces are asked for up to
  the world's head, while the checkpoint, the survey or an earlier stage is still under way.
- **A checkpoint comes from all servers**, in pieces that one server's outline has hashes for.
- **Servers are remembered** from stage to stage, and a piece is late by the measure of the other pieces.
- **A liar is found, not outwaited.** A false stage used to be fetched again from a quarter as many servers.
  Now each round comes with the chain that it leads to, which narrows the blame to two.

| Seconds until level: median, 90%, slowest | Newcomers | Returning |
|---|---|---|
| Reference network, before | 3.2, 5.5, 7.0 | 2.2, 4.5, 4.9 |
| After | 1.4, 1.9, 2.2 | 1.5, 2.7, 3.4 |
| Bad network, before | 7.1, 9.8, 13.4 | 3.5, 6.2, 8.0 |
| After | 2.3, 4.6, 9.4 | 2.3, 4.1, 5.7 |
| With snapshots, at 1,000 events/s, before | 4.4, 6.8, 8.1 | 1.7, 2.9, 6.3 |
| After, with all that follows | 1.7, 2.3, 3.1 | 1.4, 2.0, 2.9 |

The 9.4 s had four servers within reach, so a guide now names 12 and not 8.

We did not build a smaller roster for the wire, since over half of a member is its key. Nor did we serve a
ledger fresher than the last checkpoint: the chain would have to cover one every 64 rounds.

At full size, with the same seeds as the runs that had failed:

| Run | Before | After | Slowest first delivery |
|---|---|---|---|
| `stale-views-20`, 10,000 peers, 30 s, seed 7706 (`c1e2c41`) | 84,469 misses | None; the slowest delivery took 3.3 s | 4.9 s |
| `skyreach`, 50,000 peers, 100 events/s, 10 s, seed 7715 (`882500b`) | Five never joined | All joined | 2.4 s |

The first also has the change to contacts, below. The second has little history to replay. With a ledger padded to that size and
90 s of history, the slowest newcomer was level in 3.4 s. The simulator charges nothing for checking signatures.

Among 1,000 peers with every kind of cheater, the slowest newcomer's first delivery took 3.3 s. A lying guide costs
about 1.5 s: in a smaller run, one newcomer that met two in a row took 6.6 s.

## Handshakes on a narrow uplink

What was left were peers with 1 Mbit/s. A jury's 32 handshakes at once overflow that modem, each lost one
waits a second, and meanwhile the jury looks dead and is doubled. So new links are greeted at the uplink's
pace. Here 14% of the peers have such a line:

| Slowest newcomer and slowest return (s) | Reference network | Bad network |
|---|---|---|
| All at once | 4.4, 4.5 | 7.9, 8.8 |
| **At the uplink's pace** | 2.4, 4.2 | 6.0, 6.7 |
| 1.7 times as fast | 2.1, 4.5 | 8.1, 6.2 |

That is one seed each, and the last two rows also replay when three rounds behind rather than twelve. Pacing
has a price: a peer assumes 1 Mbit/s until it has measured, so the median return takes 0.3 s longer. Just after
all of 250 peers had started, p99 was 825 ms against 816 (the mean of 12 seeds). One other seed had five contested
rounds with pacing and none without. We found no cause for that.

## A newcomer with no way in

A newcomer gets three contacts, and at 20% dead links one in 125 could reach none. No protocol mends that. The
scenario means a fifth of each view, and such a peer's view is all dead. We could have excused it as unhealthy,
or given everyone more contacts. Both ask less of the peer. Instead its third dead contact gives way to a live
one: it still has to get past two, and is still owed every event.

## The only voter's old disk

Four fuzzer seeds held for ever. In each, a founder was rolled back to when it was alone. It saw that others were
ahead, rightly sealed nothing, and had no juror to fetch from. It now replays from those *followers*.

Anyone can follow, so they are believed for little. They supply no checkpoint and cannot make it stop as
diverged. It takes only rounds in which it was the only voter, only parcels that are signed, and no round that
differs from a ballot on its disk. So if its disk was right after all, a liar changes nothing that was delivered.

If the followers have gone too, it still holds, since to go on would fork the world knowingly. The owner's
restart ends that. Seed 10352 is such a case, in which every later copy was rolled back too. The fuzzer still reports it.
