# Being fair to the alternatives

[67](67-benchmarks-of-the-sampled-vote.md) has the results. These choices could have tilted them.

- **One driver for all.** The same program draws the traffic, times it from when each call was due, and checks
  every delivery. Each system is an adapter of about a hundred lines. It is in Go, for NATS's own client.
- **The kernel counts the bytes.** Each system's own counters leave out different headers. Each node runs under
  its own group ID, and nftables counts its packets on a loopback that is limited to 1,500 bytes a packet.
- **Not Debian's NATS.** That is 2.9.10, and syncing every write needs 2.10. We build 2.15.3 as a Go module.
- **Not NATS's ordered consumer.** With it, 45 members were 111,323 deliveries short 30 s after the leader's
  death. So the adapter resumes by itself, with a 1 s timeout: the stall
  fell to 6.2 and 8.7 s with nothing missing. The published figures are these better ones.
- **Two kinds of death.** `kill -9` closes sockets, which JGroups notices in 2 s. Players also lose power, and
  then it takes 50 s. Either alone would mislead.
- **No added delay.** This is where Murmuration looks worst, since a round's length is then all of the
  difference. A wide network would add to every system, and we have not measured the others on one.
