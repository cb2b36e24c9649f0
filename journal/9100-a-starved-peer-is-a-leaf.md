# 9100. A peer that is far slower than the others does nothing for them

**The problem.** Among 10,000 real peers, the 4% on machines that had lost three cores fell behind and stayed there. They made the p99 11 s where the p90 was 3.3.

All runs are real, of `skyreach` with `--genesis` and without link-time optimisation. Those of about 70 peers had ten cores of a machine whose other cores were full, no churn, and one run for each cell. Two such runs of one build can differ by half.

## The least that a peer must do

We put 5 of 70 peers on one core with 24 busy threads. They just kept up, and their main threads took 3.3% of a core each.

| Part | Share of the main thread | The least, in % of a core |
|---|---|---|
| Proofs: about ten a second, of 0.8 to 1 ms | 32% | 0.4 to 0.7, [checked together](9101-proofs-in-one-pairing.md) |
| Publishers' signatures | 21% | 0.7 |
| The kernel and the transport | 15% | 0.2, for 270 full packets a second |
| Hashing, parsing, sorting, and all else | 32% | About 0.6, a guess |

So the floor is about 2% of this core, and the disk's and the API's threads take 0.5 to 1% more. Among 10,000 publishers the signatures alone take 1.7%.

## What a starved peer did besides

- **In a busy world it gave up nothing.** Shedding children, resigning, abstaining and signing first all required that most neighbours have time to spare. We read that from the code: the run of 10,000 was such a world, and was not traced.
- **It kept changing its parent,** since its own waits passed for the parent's lag. A change takes it seconds, in which the stream comes twice. A quarter to a third of its bytes were copies.
- **It lost its parent.** It heartbeats once in two turns, which came to over the 2 s that a parent bears.
- **It took itself for surrounded,** as its guests were far ahead, and linked to up to 24 more peers.
- **A publisher waited for lists.** A late parcel of its own made its pool differ from the sealed set, and asking for the list took two turns.
- **Its calls could wait 2 s and eight turns** before they were refused, which alone is over the deadline.

## The change

A peer is *starved* if it waits over a quarter of a round for a turn, and either most neighbours have time or its hops are over twice as slow as the usual voter's. That cannot hold for most peers at once. Each such round counts for eight, so that the relief does not end it.
It is then a leaf, as a peer on a weak line is. It keeps its parent unless that fails to push, heartbeats it in every turn, and keeps its neighbours. It tries the pool without its own last parcels before it asks for a list, and refuses waiting calls sooner, not later.

Five of 70 peers shared a core with 36 to 38 busy threads, which left each main thread 2.2% of a core. The changes add up from row to row.

| Seed | Build | p99 (ms) | Misses | Hung calls |
|---|---|---|---|---|
| 2 | Before | 7,804 | 77,987 | 347 |
| | A leaf that keeps its parent | 5,201 | 27,398 | 393 |
| 5 | Before | 6,477 | 67,270 | 641 |
| | All of this, proofs together and no second checks | 4,844 | 19,442 | 489 |
| | And [what is pushed beyond the window is kept](9102-what-comes-beyond-the-window.md) | 5,009 | 911 | 512 |

The two runs of seed 2 did not starve the same peers. With the busiest publisher starved and 2.6% each, the two changes to publishing took the hung calls from 738 to 144. The other parts were not measured by themselves.

These ran in turn on 32 quiet cores, for 12 s on seeds 91101 to 91103. *Before* has the slack for a new load, and *after* has 9100 to 9102. None had a miss.

| | Before: p99 (ms) | Hung calls | After: p99 (ms) | Hung calls |
|---|---|---|---|---|
| 120 peers, 30 of them on two cores | 1,830; 1,637; 3,402 | 0; 0; 92 | 1,416; 1,807; 1,298 | 0 |
| 300 peers | 2,605; 2,604; 2,423 | 0; 5; 5 | 3,421; 2,572; 1,728 | 0 |

The first run of 300 accepted only 99.46% of the calls afterwards, and all others 100%. In a world as overloaded, up to 6% of the peers counted as starved, for about 4 s.

## A world that starts all at once

The first form failed `a_starved_world_that_starts_all_at_once_becomes_live` on all three seeds. Probably its peers went by figures from before the start, and became leaves that passed on no hellos. So nobody is now starved until two thirds of its neighbours follow the world. The runs above were made before that.

One seed still failed. That simulated start has two outcomes, by whether the rounds with the hellos are contested, and **the test passes by chance about four times in five.**

| Build | Seeds not live in 36 s | Mean time, counting at most 41 (s) |
|---|---|---|
| Without 9100 to 9102 | 3 of 40 | 24.6 |
| Every peer that is short of time checks proofs together | 9 of 110 | 25.6 |
| **Only a starved peer does** | 2 of 40 | 24.4 |
| The second, with all heartbeats 750 ms apart until the world has started | 10 of 98 | 23.2 |
| The second, with hellos spread over four turns | 3 of 28 | 27.4 |
| The second, with four times the allowance for turns in a seat's patience | 2 of 28 | 24.2 |

Those rates do not differ by more than chance, so the third row cures nothing. It is kept because a peer with only two proofs waiting gains little. Slower heartbeats seemed a cure on the first 28 seeds, with no failure.

## Not taken

These are in the commit "Try earlier signs of starvation, and more that a starved peer gives up". 17 of 68 peers shared one core.

| Trial | Seed 8: p99 (ms) | Seed 9 |
|---|---|---|
| None | 2,287 | 1,639 |
| A feeder resigns as soon as it is starved | | 1,697 |
| That, and a wait of 20 ms over the last quarter of a second is enough | | 1,588 |
| Those, and hubs resign too | 1,338 | |
| Those, and a starved seat always abstains | 1,485 | |

The earlier sign made 30% of an evenly overloaded world of 104 count as starved, and its p99 was 2,889 where it had been 2,228. Abstaining saved only 0.2% of a core, since a peer with more time ticks more often.

**Tests.** `starved_feeders_give_up_their_children_and_keep_up_in_a_world_that_is_slow_itself` gives six feeders 8% of a core each. With 4%, which is under what that model charges for the stream, they shed their children and still fell behind. `net/starvation.rs` tests who counts as starved.

## What stands in the way

- **The first two or three seconds of a load.** A starved hub or feeder gets the stream twice until it has resigned and found a parent, and must then mend the hole between. In the runs of 68 the p99 was 1,460 to 2,390 ms in the first 3 s, and 1,170 to 1,330 from the fifth.
- **A stall hangs the calls that were taken before it.** At 2.2% of a core a turn takes up to a second, and mending one hole two to four turns.
- **A starved peer's clock runs 100 to 300 ms ahead,** so its calls wait that much longer. Probably its heartbeats leave long after they are stamped, which lengthens the round trips that it measures.
- **Below the floor no design helps,** unless the world skips rounds.
- A starved peer still serves history, and nothing was done for a heal or for a newcomer's replay beyond 9101.
