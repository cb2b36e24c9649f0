# 7600. One rate limiter, and the hot path in folders by role

## The folders

**The problem.** The core's folders followed the order of imports. So dissemination was in `gossip`, below the replica, and in `spread`, above it. The vote was in `council`, `order` and `voting`. Following one event meant changing folders a dozen times.

| Option | Verdict |
|---|---|
| A folder for each stage: admit, spread, propose, vote, deliver | Not done. The files of `Spread` and `Voting` share private fields with their parent module, so scattering them would have made those fields public |
| One folder for each role, with the part that `Peer` calls inside it | **Chosen,** in `8e68e9ba`. Only whole files moved |

| Was | Is |
|---|---|
| `spread/` | `gossip/spread/` |
| `voting/` | `council/voting/` |
| `order/` | `council/`, but for `gossip/sharing.rs` |
| `gossip/neighbours.rs`, which only membership and catching up use | `net/neighbours.rs` |

An event now goes from `publish` through `gossip` to `council`. Its way still crosses back twice, because the protocol does: a hub's admission belongs to its draft, and a sealed set may need a repair.
The price is that these two folders each have files below and above the replica. The test of layers therefore lists inner folders too. It also gives the files of the old `order` four levels where they had one, so it forbids all that it did.
All 69 runs of `scripts/same-runs` kept their digests.

## The limiter

**The problem.** [6602](6602-no-import-cycles.md) left three rate limiters, and said that they shared no algorithm. That was wrong for two of them. The core's time at which a peer has paid is the generic cell rate algorithm, which is a token bucket whose tokens are microseconds.

| Option | Verdict |
|---|---|
| The crate `governor` | Not tried. Its quota is fixed when it is made, and it has no debt, no refund and no charge for a refusal. The gateway or the core needs each of those |
| The core's form for all: one time for each key | A gateway's rate starts at zero, at which a debt in time is infinite. Its smallest charges are also far under a microsecond |
| The gateway's token bucket for all, with the core's table of keys | **Chosen.** It is `chain/src/types/bucket.rs` |

Whole microseconds are exact in a float, so the core refuses just what it did. An entry of its tables takes 32 bytes beside its key, where it took 8.

**A relay's behaviour did change.** Its fixed periods of 250 ms let two periods' bytes pass at once, on either side of a boundary. A bucket lets one period's pass, and one packet. A client's keep-alives are now answered at least 250 ms apart, and not once in each period.
The first draft carried a packet only if each bucket held all of its bytes. A full relay would then have spent every token on small packets, and never carried a handshake. So a packet passes if no bucket is empty. That was found by reasoning, and not by a run.

**The simulator's model of a relay keeps its fixed periods.** `2438ce70` gave it the buckets too, and `slow-relay` was run with 20 peers for 40 s on seeds 1 to 45:

| The model | Seeds that failed | Hung calls | Longest stop |
|---|---|---|---|
| Fixed periods | 7 | 51 | 4.6 s |
| Buckets | 6 | 35 | 7.5 s |

Both show the known stall of twenty friends at about its known rate of one seed in six, but on different seeds. With buckets, one of those was seed 1, which `no_call_hangs_among_twelve_or_twenty_friends_with_one_slow_relay` runs.
A test's seed may not change, and the stall was not mended here, so the model stays as it was. With that model's change, 68 of the 69 runs of `scripts/same-runs` kept their digests, and the other has home routers.

## Code for older programs

Three guards kept a world below ledger version 1 or 2 from announcing gateways, and from logging late events and audits, since releases before `01a52e50` could not read those. No such release can connect any more, so the guards are gone.
These stay, because each serves a user of today's program:

| What | Why |
|---|---|
| Client protocol 1 | It is how today's client of topics learns that a stored world is still below ledger version 2 |
| The probes for three other link protocols | They let the status say which release has refused a peer. They are one array |
| `mixed` and `downgrade` in `audit/upgrade.py` | They check that going back to the last release harms no folder, and the gate cannot run that release |
| Log format 9 until a round ends early, and ledger version 2 until a game has come across | A game with native rules may need the last release to take its final snapshot |
