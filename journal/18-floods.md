# Floods

All figures are simulated unless they say otherwise.

## The problem

A tenth of 10,000 peers, each well inside its own rate limit, can publish 160 times what the world carries. Each peer
used to bar, for itself, whoever was heavy while the world was swamped (`e01d32d`, removed in `ffede68`). Peers never agreed on those
bars, honest bystanders were caught, and a flooder came back through every new link. With all the cheats, 1,000 peers accepted 77% of
the calls and had a p99 of 13.5 s.

## Options

- **Keep the best-priced parcels of each round**, like a mempool. It needs no memory and no opinion. But without money the price
  can only be a publisher's history, which flooders earn too, and the world then stays full for good. Not built.
- **A quota in the ledger.** It acts 32 rounds late, and sees only what was sealed, which in a flood is nothing. Not built.
- **A siege for as long as the attack lasts.** One cheater could then deny large events for ever. Not built.
- **A short siege as a test, and then a mute.** Built. At the onset nobody can tell a flooder from a publisher that has just become
  busy. A moment later anybody can: the honest one has slowed down. A flooder's links see that at first hand, and they
  are its jury, which the roster already trusts to evict it. A mute is then sealed, exact, and known to newcomers.

## Step by step

`sim scenarios/cheaters.toml --peers 1000`, for 6 to 12 s, so the onset is most of the p99. One run each.

| Change | p99 (ms) | Accepted | Upload (x payload) | What the probe showed before it |
|---|---|---|---|---|
| Sieges, mutes and [suggestions](17-tiebreak.md) | 5,636 | 79% | 20 | |
| A smaller ration for answers on a busy uplink | 4,926 | 89% | 16 | Requests *within* their ration took 100 to 250 KB a round |
| Allowances of 6 times the usual rate, not 2 | 4,239 | 93% | 15 | The busiest honest publishers took 2.5 s to clear what they had stamped again |
| The usual rate counts unsealed rounds too | 3,485 | 99.7% | 13 | It was still zero when they needed it |
| No history for a link that says it has it; stronger cheaters | 2,636 | 99.9% | 6.3 | Half of all bytes were old rounds, sent to cheaters |
| All that follows | 3,198 | 99.9% | 6.3 | |

What is left of the onset falls on the few honest publishers that are above 1,000 bytes a round with no history, since the
scenario attacks from the very first event. They lose a parcel, and pay for two contested seals.

## Our cheaters were worse than we knew

Twice a result was too good. Flooders also published their own honest events under the same names, and so convicted themselves of signing
two versions. And a cheater that lied about its head was told no votes, fell behind within a second, and then did little; the check that every
way was used caught that one. Kept level, they play three to six times as many tricks. Every figure in [security.md](../docs/security.md) is with those.

## The defence muted honest players

A mute is harsh, so we tried honest publishers at their worst: 20 of 80 calling 6,000 times a second each (`stampede`, then 10 s long).
The audit did the same to real peers, with batches of 16 KiB events, and found 3 of 9 muted.

| Change | Honest peers muted | Rounds contested | p99 (s) |
|---|---|---|---|
| The old bars | | 85 | 11.7 |
| Sieges as first built | 11 | 150 | 18.8 |
| A publisher takes less of its allowance as the world fills | 2 | 14 | 11.0 |
| Pulses warn links that did not see the swamping | 1 | 19 | 11.2 |
| One round's parcels count once, however slowly they come | 0 | 5 | 11.6 |

The p99 is the stampeders' own queues; rounds are sealed in 0.6 s again within 4 s. What the audit found was another cause: peers lifted a
siege at different times, so a publisher could be free while its jurors still tested it. The lesson was to make it impossible rather than
unlikely. A siege now ends by the sealed rounds, testing stops 8 rounds before it can end, and a publisher keeps to its allowance 8 rounds after.
The audit's calls then still timed out, behind queues of 459 KB each. A queue is now at most an eighth of a second of the world's capacity.

## A quiet flood

A gang can also send one small parcel each, every round, so that the world is full but never swamped. Honest peers back off and the gang does not:
39% of calls were accepted at 1,000 peers. So a publisher that goes on at 8 times the fair usage is complained of too. (At 32 times, our first
guess, the gang stayed under it.) It is then muted in about 7 s, and 69% were accepted in a run of 15 s. A gang that stays under 8 times still takes
more than its share. And light publishers no longer give way to heavy ones at all, which took a 60-peer run from 97.8% to 100%.

## Refusing late

With 27 real peers bursting at once, 169 of 19,833 calls still waited past the API's 10 s and were answered "unknown". But a call that is in no
parcel that could still count is not unknown: it will never be delivered. So in a siege, a publisher whose oldest call has waited 6 s now refuses its whole queue.

## Two failures that only 10,000 peers showed

`false_history` passed at 1,000 peers, and left two of 10,000 stuck. Neither had to do with floods, and both were a one-in-a-thousand draw.

- One had so many liars on its jury that fewer than 20 honest jurors were left. Juries widen when jurors are silent or behind, but these claimed to be *ahead*.
  Raising the share of liars to a fifth showed it among 300 peers in a minute. A peer that knows of no seal, a second after its jurors moved on, now widens its jury.
- One was a newcomer whose three contacts all lied. It rightly believed none, and asked them again for ever. It now turns to the advisers that outvoted them.
  Our first fix did so after one such vote, which a review showed would hand one newcomer in 20,000 with an honest contact to the liars. It takes three now.
