# 1620. Rounds that mute hubs strand

**The problem.** When the 16 hubs of 160 peers began to lie, 153 calls hung on seed 11. All runs here are simulated, at 2,000 events a second. We printed every vote, certificate and repeat.

## Causes

1. **One round took four attempts, and 3.3 s.** A swallowed parcel still goes to its publisher's children, and so reaches a few peers in time. Seats refuse a suggestion that leaves out such a parcel, and each seat had different ones.
2. **Peers found the hubs mute only after 0.9 to 1.5 s.** The last proofs came by gossip, 300 ms late, and each started the wait again. A peer with no seat gets no draft, so it also allowed 400 ms for a round that has none.
3. **63 of 143 publishers repeated nothing.** For 59 the oldest call had expired, which barred the repeat of all. For four the repeats did not fit a round's allowance, and were dropped.
4. **Seats were patient with hopeless attempts.** They waited for a quorum on a false draft, and twice as long as usual once the standbys sent other certificates.

## Cures

- The rounds up to a second after a peer finds the hubs mute are *stranded*. A suggestion for one may leave out any parcel but a hello. While the hubs fail, a seat gives its first attempt up at once, and repeats its votes early.
- A proof of a first attempt that came by gossip puts the finding off only if it has overtaken the awaited round. A publisher knows that a round with its own parcel should have a draft.
- The repeats are held only to the ledger's limit and a throttle's, and start after the last call that is too old. A call is too old only once no time is left for a seal.

These are single runs of seed 11, with 5.5 s of load and the lies from 2 s. The first four ended too soon after the load to give a p99.

| Cures | Never refused | Hung calls | p99 (ms) |
|---|---|---|---|
| None | 58% | 72 | |
| Stranded rounds, and the ledger's limit | 76% | 0 | |
| Those, and gossiped proofs | 78% | 0 | |
| Those, and older calls in place of gossiped proofs | 89% | 0 | |
| All four | 91% | 0 | 3,751 |
| And early repeats of votes | 92% | 0 | 4,337 |
| And a second of stranded rounds, where it was half of one | 92% | 0 | 3,639 |
| That, but suggestions may leave nothing out | 77% | 1,457 | 6,595 |
| **That with the leave restored, and the two rules for a publisher's own parcels** | 99% | 0 | 3,402 |

So the leave for suggestions matters most, and haste does harm without it. The early repeats showed no gain by themselves. They stay because two rounds had waited about a second for their certificates of timeouts without them.

| Seed | 1 | 2 | 3 | 4 | 11 |
|---|---|---|---|---|---|
| Never refused, before and after | 77%, 100 | 77, 95 | 80, 98 | 83, 96 | 58, 99 |
| p99 (ms), before and after | 3,857, 2,959 | 3,592, 3,459 | 3,723, 2,998 | 3,659, 3,361 | 5,692, 3,402 |

After those runs, the age of a repeated call was capped at the usual 20 rounds, which it could exceed by about one. Of the runs of `scripts/same-runs`, with nine seeds of the fuzzer, only `hubs-lie` and `hubs-lost` changed.

The world also [goes on in time after a reboot](1422-restarted-seats-wait-twice.md) of most seats, on all seven seeds of that test. It stops for 3.6 to 3.8 s, where 4 are allowed. We did not trace why.

## What is left

**A p99 of 2.5 s is missed at the full rate.** A swallowed call waits about 1 s for the finding, is stamped 0.55 s ahead, and needs 0.8 s for a seal without trees. That is 2.35 s if no round is contested, and the rounds of the repeats are.
Runs of 30 s were not made. At 100 events a second, `hubs-lie` has a p99 of 2,222 ms among 500 peers.

A few remote peers can miss the finding, since the others' repeats make the stream look too large for gossip. They use the hubs for another second.

**The price.** A seat that wrongly finds the hubs mute accepts an unfair suggestion for those rounds, if they are contested. Publishers that are left out stamp again.

**Test.** `no_call_hangs_when_all_hubs_begin_to_lie_early_in_the_load`, in the lab's [`deadline.rs`](../crates/lab/tests/deadline.rs).
