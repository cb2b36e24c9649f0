# 6860. Three stuck seeds, and a second reader of small worlds

**The problem.** Three seeds of the fuzzer end stuck with a quorum running, and two of them recover at `01a52e50`. A model that wrote none of the code traced them, and read the changes of [6301](6301-the-slowest-calls-of-a-small-world.md) and [6302](6302-terse-records.md). All runs are simulated.

## The seeds

All three are open, and each is an expected failure in [`progress.rs`](../crates/lab/tests/cases/progress.rs). None loses an event.

**630905 is [330](330-witnesses-that-wait-for-each-other.md)'s open case.** The founder is down while seven newcomers are restarted, so their last contacts are only each other. The founder returns, and serves all seven. But none of them names it, so its word does not count, and they hold.
The new hot path is not the cause. With the same scenario on seeds 0 to 39, `01a52e50` was stuck on 15 and today's code on 13.
Believing the founder wherever it turns up would cure this. It would also give an old founder's key a say that the player never gave it, so it was not built.

**5771644 is [748](748-a-load-that-is-refused-needlessly.md).** Admission sets 620 kB/s aside for the votes of 63 seats, and three quarters of the lines carry 230 to 310. So only the trickle is admitted.
In the calm, 24 seats go on offering 60 calls a second, the world takes about 30, and none of the 24 has five accepted in a row. The seed recovered at `01a52e50` and `41acd9d8`, and was stuck at `427adc4f` with the same charge.
Its test had allowed both outcomes, and now asks for this one. The cure is to charge what votes really take, which 748 tried only with a fixed figure.

**In 5630801** a newcomer is given four contacts, of which two are down and one is leaving. The fourth is live to the end, but the newcomer never hears from it. That world is behind NAT, so the fourth's relay has probably gone, as in [2750](2750-five-stuck-seeds.md). That was not confirmed.

## What held

- **A power cut while a header becomes format 11** (read, not run). The header is synced before the first terse record is written, and records are decoded whatever it says. So either header opens, and so does a backup that only appends.
  The rewrite counts on a sector being written whole, as a cut's already did. A disk that tears it has the log refused as damaged, and nothing is removed. The tests' disk never tears a rewrite.
- **Terse records** (read). A record is terse only if making it again gives the same certificate and voter. A note with parcels never refers to another, which is what the reader requires.
- **Collectors that lie.** Twenty seats in one room took 60 calls a second, and six of them swallowed votes, on six seeds. Every call was accepted, and none was late. Three seeds had a p99 of 42 to 47 ms, and three had 224 to 253, presumably where both seats of a turn were liars.
  With spoilt sums as well, the six had 86 to 159. Turns stop only for a silent seat, so such a pair slows the world for as long as it sits.
- **A client that holds the world to whole periods** (read) only has its gateway ask for tempo 0, as any member may. It changes no vote and no answer.
