# 4203. What only this peer can send goes first

**The problem.** Calls hung in simulated worlds with few strong lines or many home routers: 1,374 in `heal-minority` at 400 peers, and 2,174 in [`dark-county`](../scenarios/known/dark-county.toml). Each figure here is one simulated run, and large runs vary greatly.

## Taken

**A publisher's own parcel yielded to its work for others.** With a busy uplink it went to 3 links and not 30, and split a round that had no draft. In all 28 split rounds that were traced, the most divisive parcel had gone to at most five. It now goes first and widely.

| Own parcels may take | `heal-minority`, 400 peers: hung calls; accepted; publishing is back after | `dark-county`, seeds 1 to 3: hung calls |
|---|---|---|
| What is left | 1,374; 88.5%; 13.7 s | 2,174 on seed 1 |
| Half of the line | 0 and 140; 96 to 97%; 17 to 18 s | 50, 0, 840 |
| **A quarter** | 0; 100%; 7.4 s | 0, 0, 199 |
| An eighth | 0; 100%; 7.2 to 10.3 s | 39, 0, 1,061 |

The other cures were on in those runs, and in some of them the rejected ones too. Half of the line made recovery worse, and the trace shows why. The busiest publisher's backlog stood at 150 to 290 ms, so its own requests were dropped in its pacer. It lacked one set for 1.5 s, fell behind, and refused calls. Sending requests for lists and proofs with the votes showed no clear gain, and was dropped.

**A peer took its own lag for the world's backlog.** In the same trace, sealed rounds that waited for one parcel cut that peer's capacity to 30%, and its ration needed 5 s to grow back. A sealed round now counts only after 15 rounds. In `heal-split` that took one run from 8.4 to 6.2 s, and changed four others by 0.3 s at most.

**Hubs refused to feed the peers whose stream they then relayed.** A peer with random ports reaches only those that can be dialled, which are nearly all hubs or feeders. Relaying a packet costs nine times the processor time of pushing it. Hubs now feed such peers, with up to 35% of their lines.
In [`closed-doors`](../scenarios/hubs/closed-doors.toml) the relays carry 5 Mbit/s and not 166, and the p99 is 754 ms and not 1,370. With all these cures, `wave-on-thin-lines` has no miss or hung call on seed 2, and accepts 95%.

**A slow timer steered its clock at its own pace.** Most neighbours' being ahead now brings the upkeep on. In `battery-saver` the p99 fell from 2.3 to 2.7 s down to 1.2 to 1.3, and events sort 1.5 to 2.2 s late, not 2.4 to 2.6. At a quarter of the speed it is 0.5 to 0.9 s in runs of 16 s, and 1.4 s in one of 30, which still fails.

**A relay kept its budget whatever its line carried.** The total now also keeps within the measured line, except on a busy machine, where any line looks narrow. With three relays on 6 Mbit/s for 56 peers, 13 to 42% of the calls were accepted before, and 41 to 49% with the whole line. Three quarters gave 31 to 45% and half 33 to 58%, and calls hung in all.
In those runs each host's share shrank too. That stalled twenty friends on 1 Mbit/s for 4 s, since a share no longer held a handshake, so the shares now stay as offered. That form was run only among those friends, where it changes nothing: 3 seeds of 16 hang calls, and 2 without it.

**Rebooted seats wasted an attempt.** They lacked the set that a quorum had prevoted, and took a suggestion while the others were locked. In a round that is old they now wait two stable ages for that set. The two worst of twelve seeds stopped for 4.0 and 4.8 s, and now stop for 3.5 and 3.7. The other ten stop as long as before.

## Rejected

| Idea | Result |
|---|---|
| Hedging only the first set that a peer lacks | `market-day` uploads 1.88 times the payload and not 1.99, and nothing else improves. Later sets would get fewer hedges than the bound on misses counts on |
| No hello while the neighbours' clocks are ahead | `ferry` has 1 and 4 contested rounds, not 4 and 6. But neighbours that accuse a member could then silence its answer |
| Measuring a timer's pace by the faster of the two clocks | Alone it is worse in `battery-saver`. Beside the steering it saves 0.1 to 0.3 s of skew |
| Strict priorities in the pacer | `dark-county` still has 2,712 hung calls, since the backlog decides the fanout earlier |
| Drafts and trees on ordinary lines | It has 2,520, and accepts 41.5% |
| A stable age that follows arrivals; no stamping while behind | `ferry` has as many contested rounds |

**`ferry` did not get worse.** One run had shown 4.1 s before and 6.0 after. Its figure is the last moment at which any of 150 peers lags by ten rounds, and two more seeds gave 5.5 and 7.0 s before, and 5.1 and 6.9 after. All peers are live 5 s after the cut, and single ones go on lagging now and then on their full lines.

## Traced, and open

- **Admission goes by the mean uplink, and few peers may have to feed most.** In [`few-doors`](../scenarios/known/few-doors.toml), 24 peers with random ports have links only to four relays on 8 Mbit/s. Half of the rounds are contested and over 1,000 calls hang, as at 01a52e50. The capacity should be that of the peers that can be dialled, shared among those who depend on them.
- **A full world of homes** shows the same from further off. When [it doubles](../scenarios/known/full-homes-double.toml), 14 and 58 calls hang on two seeds, and when [it restarts](../scenarios/known/full-homes-restart.toml), 3 and 125. It has no drafts or trees, and its relays give up to 80% of their lines. The peers with random ports are the slowest.
  One seed had 1,028 misses, all on thin uplinks, and 1,012 of those where a newcomer with 3 Mbit/s was made a relay. Nothing keeps room on a relay's line for its own requests.
- **`market-day` hangs 5 calls** on seed 1. They are not traced.
- **`dark-county` still collapses on one seed of three,** with 26 contested rounds.
- **Publishing needs 6 to 7 s after `heal-split`.** Sealing resumes in 1 to 3 s, new calls are paused for 1.5 s, and the busiest publisher's ration then grows from an even share.
