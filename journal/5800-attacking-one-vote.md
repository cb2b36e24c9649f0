# 5800. Attacking one vote

**The problem.** [Sealing on one vote](5000-the-rules-of-one-vote.md) binds seats to sets that have no certificate. A model that wrote none of it redid the proof, read the code that ships, and ran it under faults.
It found no way to seal two sets within the bound. It found two ways to stall a world, and confirmed a third that the proof admits.

## What held

- **The thresholds and steps 5 and 6,** redone by hand for each clause of a release under (b) and (c). Case (a) now also asks that releases have only `Sure` votes, so it covers fewer runs than before.
- **By reading:** claims and releases are signed from the synced state. A vote that spans rounds claims the worst of them. A seat counts once, a seat that has dissented cannot back, and nobody collects a vote that is marked `Fast`.
  Catch-up, quiet stretches and clients all go through `Notary::judge`, with the term's version. A log that lacks its prevote in a fast proof is found out.
- **Seventy real daemons** (the trial `one_vote`, four seeds, rounds of 250 ms, 10 events a second, on four busy cores). Each seed had a pause of half, a cut in two, the death of 24, a cut with a reboot of all, and a reboot of all with ten old disks.
  One vote sealed at least 20 rounds before and after each, and no promise was broken. One seed had the two cures below.
- **The fuzzer** seldom draws over 64 seats, so `--large-councils` does nothing else. The machine was full, and only 19 seeds ran, before the cures. All passed. One more ran out of time in a batch that we had paused, and passed alone.

## Many sets, and nobody to add up their dissent

A collector passes on only the sets of a quarter of its clients. If each hub has drafted its own set and the seats then go to other collectors, nearly every `Release` is such a minority.
The proof relied on repeats going to each seat in turn. But that takes four repeats in one attempt, and timeouts go on ending the attempts.

From attempt 4 on, releases now also go to one seat that is drawn for the attempt. These are seconds until the world went on, in one story each on a virtual clock. The hubs were parted for three rounds, and then died.

| | Two votes | One vote | With the drawn seat |
|---|---|---|---|
| 250 seats, 80 dead, the rest rebooted | 2.9 | 21.3 | 6.2 |
| 250 seats, 87 dead | 1.0 (parted for six rounds) | 1.4 | 1.4 |
| The same, with every sum of dissent lost | Not run | Over 30 | 3.1 |

We expected the second row to stall too. Our guess is that a fresh standby passes on its first few votes before they are a minority, which would not be enough in a larger council. Among 66 seats a collector's own clients suffice.

## A held set got no room

A seat [makes more room in each attempt](119-attacking-the-hubs.md) for a certified set that it lacks, but made none for one that others only hold. Eleven of 66 seats held a set that all backed, the hubs died, and lying suggesters filled the other pools.
The world went on 15.8 s after the network healed, and we did not find out what ended the wait. Now a seat makes room from attempt 3 on in any round that can have a fast proof, and it took 0.9 s.

## What stays open

- **Copied logs that back two sets.** Of 66 rebooted seats, 26 start from copied folders, and the seats hold two sets in equal numbers. The world holds with every seat running, where two votes would go on. This is a weaker promise of progress.
  Either set may have a fast proof if the blank seats have forgotten enough, so no release is safe. `known_issue_copied_logs_that_hold_two_sets_hold_a_rebooted_world` shows it.
- **Hubs that all lie can give each seat its own set.** A release is then one sum for each dissenting seat, over 200 among 1,000, and the drawn seat sends 64 at a time to each. That should end, but slowly, and was not run.
  A seat could instead sign only a bit of its set's hash, drawn anew for each attempt, so that all releases add up to two sums. That changes the rules, and needs the searches again.
- A fast proof and a rival proof of precommits name no culprit, since an honest seat can sign both.
