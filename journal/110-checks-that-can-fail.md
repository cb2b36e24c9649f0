# Running every scenario, and regressions that can fail

**Problem.** No test or script ran 23 of the 34 scenarios. Thirteen regression seeds passed with their fixes switched
off. One look beyond the bound excused a fuzz seed for the whole of its run, and a batch took all its seeds from one family.
All figures here are simulated, at about `9608a27`, on a machine with a load average of 40 to 50 on 32 cores.

## What CI runs

`murmuration-lab suite` makes 57 runs: each scenario, and `cheaters` with each of its ways alone. With `--seed 1`:

| Size | Processor time | Fails |
|---|---|---|
| All, `--max-peers 30 --max-rate 100 --max-seconds 45` | 5.4 minutes | `bloat`: p99 is 2,164 ms after the burst |
| `skyreach`, `--max-peers 400 --max-seconds 10` | 43 s | `upload.max_line_share` is 0.595, and 0.796 at `7cec35e` |
| `auction`, 60 peers, full rate | 34 s | 89.9% of the burst is accepted; p99 is 3,034 ms |
| `cheaters --cheat flood_events`, 60 peers, full rate | 52 s | 98.5% accepted, 95.8% unrefused, 27 hung calls |

The first version ran everything at 60 peers and the full rate on a large machine, and the light size on a small one
(`39570a9`). A change could then pass on a developer's machine and fail in CI, and the list that a machine did not use went
unchecked. Now every machine runs the first two rows. The light load hides the faults of overload, so the last two
rows, and `heal-split`, are open bugs in `crates/lab/tests/known`.

A list of known failures first named the conditions that a run *may* fail. One of them could then be fixed and break again
unseen, behind another. Now the failed conditions must equal the listed ones, and `scripts/check` refuses an entry that the
list did not begin with.

Shortening a run used to keep each fault's duration, so faults merged, or left no time to judge the recovery. A fault is now cut
as far as is needed to keep the calm after it, and never by more than the run is.

## Regressions

A seed's run changes with any change to the core, so a seed does not pin a bug. A file that aims at the cause does. Each was
run on seeds 0 to 11 with its fix on and off, as `scripts/plant-bugs NAME` does:

| File in `scenarios/regressions` | Found by seeds | Fail with the fix | Without |
|---|---|---|---|
| `all-move` | 9, 147, 535, 1021 | 0 | 11 |
| `busy-publisher` | 297, 850, 2102, 2551, 4254 | 0 | 12 |
| `crowded-server` | 586, 648, 2230, 4384 | **1** | 10 |
| `far-behind` | 233 | 0 | 12 |
| `fast-liars` | 2216662 | 0 | 6 |
| `laggard-asks` | 128, 1106, 1287, 1797 | 0 | 7 |
| `late-attempts` | 2000677, 2001452 | 0 | 9 |
| `restart-while-joining` | 2000063 | 0 | 4 |

- **`crowded-server` found an open bug.** On seed 2 the newcomer stays at one round for over 20 s while the load lasts, and joins
  after 51 s, where the limit is 30. The limit stands, and the bug is listed. The test lets a listed bug account for 3 seeds of 12 at most.
- **A file can stop biting too.** The first `late-attempts` failed on no seed without its fix. The bug needs a vote's patience to outgrow the wait for a
  suggestion, which slower disks bring about. So `plant-bugs` asks for 4 seeds of 12, and not for one.
- **Seed 4835 has no scenario.** With its fix off, nine patterns of pauses gave the very same figures: a paused peer
  now also ignores its neighbours' paces while its processor lags. With both off the figures differed, and the world still
  recovered. A unit test in `net/link.rs` pins the fix.
- **Not pinned.** Seeds 2001058, 2209360, 2000344 and 2001437 recover with their fixes off too. We tried swallowed votes among 20 and 70 peers,
  20 ms rounds among 24, and blackouts on lines of 1, 3 and 50 Mbit/s. No file told the fixes of `71c3194`, `57a4e15` and `3fb9e2a` from their absence by more
  than its seeds differ, so later changes may have made them needless. The mechanisms behind 1519, 2700, 2859, 3558, 4057 and 5439 have been replaced.

The old seeds still run, as a sample.

## Excuses

Beyond the bound a council may seal two sets in one round. That now excuses only the breaches that follow from two histories, and only
those that came after it. An excuse for disks lapses once every honest peer has moved on with one history. One for liars does not, since they keep a past council's keys.

**A wrong guess** was that two histories cannot make a peer's positions go back. Of 1,001 seeds (`fuzz --every-family --from 412000 --seeds 1200 --max-peers 16`),
4 then failed: 412047, 412058, 412208 and 412256. In each, disks had been lost or rolled back beyond the bound, and a peer began again at position 1 of a second history.
The checker knew a fresh start only by an event that came again, and so called this `positions`. It now calls it `split`, which is as much a violation and which the excuse
covers. It had reported no `split` for the last two. None of the 1,001 was stuck or slow.

## What the checks found once the changes were merged

Each change had passed its own tests. These figures are simulated, from `df3beb4` on.

**One lying seat of four could stop a world for good** (seed 2520109). A seat stopped waiting for the first suggester by rank one spread after
*any* suggestion was whole. Honest suggesters pause first in later attempts, so a liar that suggested sooner, and differently to each seat, divided every attempt.
The wait now counts from when suggestions are due, and grows with the attempt. The first version of `early-suggestion` was stuck on 42 seeds of 100 before, and on none after.

**Liars and jitter made honest peers correct true timers.** `fast-liars` began to fail on seed 11, with a p99 of 1,660 ms. Our first guess was that liars had moved
a clock just after a correction, while few links were timed. A trace showed no such jump. It showed eight corrections of about 9%, which each lasted for seconds.
Neighbours took the shifted readings for a queue, and one peer's probes walked its rate down from 3.8 MB/s to 80 KB/s, at which it could not vote.
A timer is now corrected only after drifting 0.25 s one way, which takes a timer at half or twice the pace no longer than before. On 48 seeds none was corrected.
Seed 23 still fails, at 1,265 ms, after one contested round. A *true* correction still spoils the neighbours' readings until their floors expire.

**Regressions stop biting as the core changes,** so `scripts/plant-bugs` must be run again after each large change. With their fixes off, `far-behind`, `laggard-asks` and
`restart-while-joining` now failed on no seed, and `fast-liars` on 3. `killed-while-joining` and `noisy-timers` pin the last two again. Four variants each of the first two
failed on one seed at most, so no scenario pins those two fixes. [Direct tests do now](985-a-review-of-the-last-fixes.md).

**Not done.** No scenario was run at 1,000 peers or more, and the fuzzer has had thousands of seeds, not 100,000.
