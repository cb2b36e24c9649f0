# Updating a running world

**Problem.** The version was part of the link's handshake, so a world could change it only by stopping, and an old peer was told that it was in another world.
A world must move while it runs. A tenth that lie must neither force nor block that, and the council must keep its quorum. [The guide](../docs/updating.md) has the rule that won.

## Who decides

These were weighed on paper.

| Option | Why not |
|---|---|
| The owner signs the version and a round | The key is offline or lost, and a wrong guess at who has updated stops the world |
| Each link negotiates | That does for frames, but the ledger's rules must change in one round everywhere |
| Everyone must be ready | One liar blocks it |
| A quorum of the council is ready | The liars among those vanish at the change, and the rest are no quorum |
| A quorum and the liars borne are ready, and the old seats stay until evicted | A small sampled council bears so many liars that this is nearly everyone. And it begins the new version with empty seats |
| **Four voters in five are ready, and the other seats are dismissed as the version begins** | It won |

A dismissal at a term's end takes effect with the term after next, which is also the first whose council is still open. So the version is simply one more thing that the end of a term fixes.
There is no pending update, no deadline and no cancelling. Any share from just over the liars' to 90% would meet the demand. At four in five the liars are an eighth of those that stay.

Only members that can be seated count as ready, and only those are dismissed. Otherwise newcomers that were not yet seated could outvote a lone old seat, which can never be dismissed, and the world would stop.

## Telling the old

A peer that can follow the order reads the change in its own ledger. One that cannot parse the new frames has only others' word, so the answer to `AskBootstrap` names the version, and never changes its form.
That word must not stop a peer, or liars could end any peer that is stalled. So it only changes the state that a stuck peer reports. A liar that answers first can name twelve of its friends, and thus be
the majority of the answers for some seconds of a stall.

## Measured

**Real.** `scripts/check updating` runs seven daemons on loopback with rounds of 50 ms. The second build has another hash chain, and a wire that the first cannot parse. In one run 123,451 events were published, 47,450 of them
before the change. No peer that was running and up to date refused one for its state, and all had one stream.

**Simulated.** `skyreach` with 1,000 peers for 14 s on seed 312, with a patch that has 820 of them declare a new version in one round. No round was contested, and the world's longest pause was 583 ms.
The p99 of each half second was 650 to 685 ms before the change, 785 and 720 at it, and 646 to 664 after. The only violations were the 178 old peers that stopped, as they must.

## Wrong guesses

- The same declarations in a world that had *just started* (`--warm-up-s 0`) held events up for 3 s, with 14 contested rounds, against none without them. We blamed the burst, and spread it to 64 a round. That gave 28 contested rounds, and in a warm
  world the burst had cost nothing, so the spreading was dropped. **A large world that restarts as a whole on a new version should expect a few slow seconds.**
- An old program first refused only a log with *blocks* of the new version. In 3 runs of 14 the log happened to end with a checkpoint, and the program started. It now refuses any log that has reached the change.

## Left

- Players get 33 rounds between the decision and the change. A game can warn them sooner from the count of updated voters, but the ledger gives no notice.
- A build that has dropped an old version has no code yet to say that a world is too old for *it*.
- The lab's scenarios have no fault that updates peers, so no fuzzer has tried an update among other faults.
