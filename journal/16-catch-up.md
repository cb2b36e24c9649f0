# How fast a returning peer catches up

## The problem

Short runs at 10,000 peers had no misses. The first run of full length, at 2,000 peers, had 18,380, and
its slowest delivery took 30 s. All were at a handful of peers that had just joined or restarted. A peer
that was away for a minute has 18 MB to replay, and counts as healthy after 10 s.

We raised churn to 40% a minute to see more of them, and logged each step of each replay. A stage of 64
rounds took anything from 0.5 to 7 s, because it waits for its slowest server. Servers were chosen by
round trip, so a near peer on a 5 Mbit/s line was a favourite.

## What we changed

Servers are now ranked by how long half a megabyte would take, a guide names its strongest links, and a
piece that is 500 ms late is asked of a second server too.

| Seconds from start until level with the world | Median | 90% | Slowest |
|---|---|---|---|
| Before (170 arrivals, 600 peers) | 4.0 | 6.1 | 22.4 |
| After (320 arrivals, 500 peers, three seeds) | 3.2 to 3.4 | 5.2 to 5.6 | 9.7 |

That left too little slack. At 1,000 peers and full length one latecomer's p99 was 2.7 s, and `bloat` at
10,000 peers, whose history is twice as heavy, had 6,039 misses and six peers still behind at its end.
Three more causes showed in the logs:

- A returning *member* stayed with its guide, which costs new handshakes and signature checks in every
  stage: 2.5 s each, against 0.9 s with its jury. It now prefers a full jury.
- We thought that we had doubled the pieces in flight, but a limit of one for each server undid that.
  There are now two for each of 16 servers, or a few in all while the downlink queues.
- The second request for a slow piece went ahead of pieces not yet asked for. With round trips of 200 ms
  nearly every piece was fetched twice.

With `bloat`'s payloads, 40% churn a minute, 150 peers and three seeds (194 arrivals), the slowest arrival
took 11.0 s before the last of these and 7.3 s after it.

## Servers that cannot be reached

With a fifth of all pairs of peers dead, `stale-views-20` at 10,000 peers had 84,469 misses, and three
newcomers never got a first event. Each adviser out of reach cost a newcomer 2.1 s. It now moves on after
0.7 s, and asks all of its contacts once the first is silent. At 400 peers with 40% churn and two seeds,
the 90th percentile of joining fell from 10.3 and 11.1 s to 7.6 s.

One newcomer in those runs still never joined. It seems to have had no contact within reach, which
happens once in 125 with three contacts. No peer can mend that, and the lab counts it as misses all the same.

## Limit

Replay runs at about 130 rounds a second at that load. A peer that was away for ten minutes needs most of
a minute, and says `catching_up` meanwhile.

All of this was later [rebuilt](20-joining.md).
