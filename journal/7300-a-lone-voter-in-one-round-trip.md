# 7300. A lone voter's guests in one round trip

**The problem.** Where only the host votes, a guest 40 ms away had a median of 81 ms and a p99 of 178 on real daemons, on a very busy machine. The target is a round trip and 25 ms.
Simulated with no jitter, it had 75 and 96 to 102. The stage timings showed three paths: a guest named an end one path away, the voter waited another for those who had yet to hear of it, and the proof came back.

**The roofline** is two paths, the voter's sync, a signature, its check and the guest's sync. With syncs of 1 ms that is 44 ms.
The third path is there because a parcel is signed for one round, and a guest cannot know which round will be open when it arrives.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| A fixed grid of 12.5 ms while the world is busy | It needs a rule of the ledger for empty rounds, and 80 rounds a second at any load. A call waits for its slot and for a margin, and one that is late pays a round trip |
| A parcel may be sealed in any of several rounds | Names, pools, IDs and every check of a block go by the parcel's round |
| Guests publish as clients do | Their events would get other IDs and keys |
| Stamping several rounds ahead | A quiet world's rounds last 100 ms each |
| **A tender: one parcel, signed for eight rounds** | Chosen. The ledger already counts only the first version of a sequence number, so it does not change |

A guest sends its tender to the voter alone. The voter puts it in the first of those rounds that it has not voted on, sends that version to everyone, and votes at once.
It waits only if the period's early ends would run out, or if it has voted on six rounds within a round trip. A tender costs 455 bytes and seven signatures more, and holds up to 560 bytes of events.

## What each step gained

These are simulated, as p99 in ms on three seeds. Syncs take 3 ms at the median, and the calls include the voter's own.

| Step | 4 members, no jitter | 8, with jitter and 1% loss | 6, with events of 8 bytes to 9 kB, clumps and reordering |
|---|---|---|---|
| `01a52e50`, on other seeds for the first two | 229; 226; 225 | 244; 259; 237 | 269; 249; 239 |
| Before | 96; 96; 102 | 135; 128; 119 | 140; 149; 227 |
| Tenders, and the proof sent twice where packets are lost | 81; 79; 81 | 99; 84; 85 | |
| The voter's prevote and precommit share a sync | 68; 70; 73 | 89; 77; 77 | 308; 444; 265 |
| The voter promises patience to all guests | The same | | 137; 162; 168 |

A lone voter's prevote is shown to nobody, so it need only come before the precommit in the log. What is left in the simulator is the tail of two syncs.

## What went wrong

- **Large events made a world slower than the last release.** At first a guest with one asked the voter to wait, and the others went on tendering, which then took four paths. Now the voter tells all guests that it will be patient for 2 s, and they publish the old way meanwhile.
  So a world with an event of over 560 bytes every second or two gains nothing. The first such event waits a round trip more.
- **A tender's end is in the past,** so it also moves the ends of the rounds after it. A patient voter waited only in the tender's own round, and plain parcels for the next came late.
- **A lost tender** is known to be lost only after its eighth round, and so are those behind it. A guest therefore repeats it until then, and signs no more meanwhile.
- **A voter on 1 Mbit/s** still asked for the fastest tempo, since it has no other seats to send votes to. It now sends each guest every parcel too, and the p99 rose to between 560 and 830. It now counts its guests, and such a world has whole periods and the last release's 300 to 360.
  Before tenders it had 240 to 250, which is lost.
- The long search reported a call that was refused and delivered. The test had kept an earlier run's refusals, whose tickets a restart uses again. The same seed passes without those.

## Two more causes, in every small world

- **`murmuration host` held its world to a tempo of 3,** because it opens a gateway by default. No simulated world has one, and only the real host's stage timings showed it. Now only a gateway that has clients does so.
  On a busy machine the host's own p99 fell from 48 and 60 ms to 26 and 29. A busy world of that kind pays with up to twice the rounds.
- **The tempo is zero while a snapshot's hash leads,** which in a game happens between two seats' reports of each snapshot. Calls then named no end, and took as long as in whole periods.
  That rule of the ledger is no longer needed, since the count goes by periods, but stored worlds replay by it. So peers go on naming ends, and use those that are left. A story shows it, and it was not measured by itself.

[7301](7301-small-worlds-what-was-required.md) has the results on real daemons, and [7820](7820-a-second-reader-of-tenders-and-returns.md) a second reading.
The search of `stories/tenders.rs` passed seeds 0 to 335 before the voter's promise was added. Sixty seeds of power cuts, pauses and cuts among six members with one seat passed the lab's checker after it.

**A test that changed.** The expected failure in which false sources hold up a guest passed by chance once its world's runs had moved. It now tries four crowds of liars in place of one, and fails if any holds the guest up.
