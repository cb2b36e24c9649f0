# A checker for three billion deliveries

**The problem.** The reference run delivers 300,000 events at 10,000 peers. A line for each delivery
would be three billion lines. A swarm of 1,000 real peers on 40 machines has 600 million, and its
records must be small enough to collect: we allowed 40 MB in all.

**Options.** Only the last was built; the sizes of the others are arithmetic.

| Record | 1,000 peers, 600,000 events | What it can tell |
|---|---|---|
| Every delivery, at 10 bytes | 6 GB | Everything |
| A rolling hash and a time for each batch at each peer | about 30 MB | That two streams differ, not how |
| A table of events on each machine, and streams as runs of it | about 150 MB | Everything |
| **The same, with each page of the table kept by three machines and hashed by the rest** | **19 MB measured, 0.95 MB at most on one machine** | Everything, unless a differing page is only hashed: then that it differs |

The table is sorted by key, which turns the promises into one walk: a right stream is one run, and
every step back or over is a violation of a known kind. That costs time by the run, not by the event.

Latency does need every pair. We had planned to convolve each block's call times with its arrival
times, with a search for the worst peer. The plain loop was tried first and was fast enough, so the
clever one was never written: 2,992,380,000 pairs were recorded in 3.2 s and judged in 2.5 s on 8
threads. Merging and judging 40 machines took 7.9 s; the whole benchmark peaked at 1.8 GB. These are
synthetic, faultless histories, whose regular IDs compress better than real ones (load average 20 on
32 cores):

    cargo test --release -p murmuration-lab at_full_scale -- --ignored --nocapture

**Health** comes from the schedule alone, by the rule in `docs/scenarios.md`. Its danger is that it
excuses too much, so that a scenario passes whatever happens. Two guards: a limit on a figure with
nothing to measure fails, and a test asserts that the shipped scenarios hold most peers to account.

**Wrong guesses.**

- A side first had to hold 73% of the members to count as carrying on. That test found a seed at 100
  peers where recent churn on top of the crashed quarter excused every survivor. It is now 72%.
- Each peer first kept its Zipf weight for life. With seed 1 the busiest publisher departs after a
  second, and the run had no publisher with a tenth of the load. Now the others move up.
- Dead neighbours are dead *pairs*. Dead peers would be evicted within seconds, and `stale-views`
  would then test nothing.

## Health and histories in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### Who is healthy

Health follows from the injected faults alone. Nothing that a peer says of itself counts, so a peer
that holds, stalls or dies for no injected reason is healthy, and is missing its events.

1. A peer is *able* while it runs and is not paused or isolated, and has none of these: a full disk,
   syncs slower than a round, a squeezed downlink, over 10% of injected loss, over two rounds of
   injected delay, or over 38% of its links dead. The network's everyday loss, a slow or squeezed
   uplink and a wrong wall clock excuse nothing.
2. Cuts, one-way ones too, divide the able peers into sides. A side *carries on* if its honest peers are
   62% of the members: that is 35% lost at once, on top of recent churn. A graceful leaver stops being
   a member at once, and any other absentee after the world has carried on for 20 s without it.
   Where only a sample votes for everyone, the simulator counts 62% of the seats of the sitting and of the
   next council instead. With `must_carry_on`, the largest side carries on however small it is.
3. An honest peer is *healthy* while it is on a side that carries on and its game is reading, except
   for **10 s** after it was last not (a newcomer, a restart, a healed cut), and for **5 s** after its
   logical clock or its timer's speed was changed. A peer on a narrow downlink has longer than 10 s if it
   needs that: twice the time in which its spare downlink carries the payload that it missed at the steady rate.

### Histories

`--history FILE` keeps what every client sent and got back. `check` takes one file, or one for each
machine of a swarm. If a machine's file is missing, its planned calls count as made and unanswered.

Payloads are not stored: each one starts with its call's number and goes on with noise drawn from
that number, so any change shows. Each distinct event is stored once, in key order, and a stream is
runs of that table with the arrival time of each batch. The checker visits every owed pair and
stores none. Receipts are kept as 16-bit fingerprints, so a single wrong one has a chance of 1 in
65,536 of passing; everything else is exact.
