# 101. Finding the world

**The problem.** Two faults needed no attacker. A newcomer with stale contacts, whose one good contact died in mid-join, never joined. And once every
address had changed, nobody could find anybody: a peer with no ledger ignored callers, so it could not even be a meeting point.

## What changed

- A peer keeps the peers that an answer named, even after a try fails. It used to forget them, and go back to a contact that was gone.
- Its status says which root it lacks, and whether too few have answered or they disagree.
- Any running peer answers. One that is lost itself names those that have lately called it, so callers meet.
- A peer that is alone, or must skip, calls the [lasting contacts](100-roots-of-trust.md). When a whole world stalls, about 32 of its members do at a time.
- A lasting contact may have a host name, which a peer that is not live looks up every 3 s.

We did not build a directory service or a distributed hash table. Either is a second system to run, and the owner's hosts are needed for trust anyway.

## Measured

All simulated. `murmuration-lab fuzz --scenario scenarios/regressions/stale-contacts.toml --from 910 --seeds 20` has 15 newcomers join 30 peers, just as a quarter of all crash.

| Each newcomer has | Seeds of 20 on which all joined: before | After |
|---|---|---|
| One good contact among eight stale ones, and three lasting contacts | 2 (there were no lasting contacts) | 20 |
| Three fresh contacts, and no lasting contacts | 20 | **16** |

The second row is the price of counting all contacts. On four seeds a newcomer lost most of its contacts before they had named a checkpoint. It waits, says that too few have answered,
and takes other contacts while it runs. Believing the one that is left is what a liar in an old list waits for.

Five seeds of the fuzzer were stuck for want of a meeting point: 2311542, 2362646, 2366858, 2381182 and 2399920. All then recovered. Since the change to seating, 2366858 runs differently, and ends with a lone seat that has lost its log.
In `scenarios/regressions/no-meeting-point.toml`, all of seeds 0 to 23 recover with lasting contacts. Without them, none of the 23 that were tried did.

## Wrong guesses

**That introductions would be enough.** They cured one of the five seeds. In the other four every first peer moves, and some peer is left with no address that works, nor anyone with its own.
Only a name helps then. The lab's names follow a move after 10 s, which is a guess: real ones take as long as their records live.

**That a key has one address.** A peer may know a lasting contact at a stale address and a fresh one. It always asked at the stale one, and now draws which to ask.
The lab's transport dialled one address at a time, where the real one knocks at both, and that alone stranded peers on 7 seeds of 12. Knocks at the stale port also used up the back-off of the fresh one, in the real transport too, so a port that a player or the owner gave has its own.

## What is left

A world that lists no lasting contacts, and whose addresses all change, still needs a player to give one peer a fresh contact. So does a peer that has lost its log when its only witnesses have lost theirs.
