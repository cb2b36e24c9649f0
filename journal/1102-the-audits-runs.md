# 1102. The audit's runs, up to commit 97098353

This is every run of both checks, what each found, and where the checks themselves were wrong. [The findings](../audit/findings.md) keep only the latest.

There are [two checks](../audit/README.md), both on real processes. The ordeal's runs come first, then [an upgrade](#an-upgrade) and a review of the tests, and [the first audit's](#the-first-audit) follow.

**In the [latest runs](#the-latest-runs) no order differed, and no event was lost, skipped or delivered at two positions. No receipt or look-up was false.** Five promises are still broken, each by a [known issue](../docs/known-issues.md):
calls that are slow (P16), readers that are refused after a trusted start (P20), peers that wait for others (P29, P30), and a leaver that exits with 1 (P33).
One run also moved a cursor back (P22), which has since been fixed. A seat on a narrow line has also broken P39, in one run of three. The known issues list other wrong answers, which these runs did not meet.

## The ordeal

Each run had 7 to 14 cores to itself, on a busy machine of 32, with the peers' folders on a tmpfs. But for one run, the model that ran it had written none of the daemon.

| Commit | Seed | Trials kept | Calls | Events | Deliveries | Faults | Planted faults caught | [Promises](../audit/ordeal/PROMISES.md) broken |
|---|---|---|---|---|---|---|---|---|
| `102a85f` | 4101 | 29 of the original 31, with the check unchanged | 321,236 | 118,853 | 2,061,517 | 324 | 47 of 47 | P16 in `starved`; P33 in `friends` |
| `d76b245` | 4202 | 37 of 39 | 396,660 | 135,464 | 2,809,287 | 408 | 52 of 52 | P16 in `starved`; P29 in `power_cuts` |
| `c2fb16e` | 5101† | 37 of 40 | 406,930 | 132,604 | 2,686,405 | 413 | 52 of 52 | P16 in `starved`; P29 in `power_cuts`; P33 in `cut_leaver` |
| `8514804` | 5202† | 49 of 55 | 515,265 | 166,697 | 3,254,660 | 752 | 56 of 56 | The same three; P33 in `friends`; P30 in `new_faces`. `lying_game` was void |
| `62d761e` | 6101† | 55 of 58 | 503,594 | 183,277 | 3,560,286 | 756 | 56 of 56 | P29 in `power_cuts`; P30 in `new_faces`; P33 in `cut_leaver` |
| `48441e2` | 7101‡ | 56 of 60 | 637,128 | 258,928 | 3,862,600 | 818 | 67 of 67 | The same three; P16 in `starved` |
| `f3fafaf` | 8101‡ | 56 of 60 | 651,451 | 260,597 | 3,859,158 | 858 | 67 of 67 | The same four |
| `7acca42` | 9101 | 53 of 60 | 595,945 | 261,830 | 3,954,784 | 864 | 67 of 67 | P29 in `power_cuts`; P33 in `cut_leaver`; **P17, which is new,** in `cuts`, `friends`, `packages`, `recovery` and `storm` |
| `6287447` | 9202§ | 57 of 60 | 618,684 | 258,914 | 3,880,684 | 856 | 67 of 67 | P29 in `power_cuts`; P33 in `cut_leaver`; **P16, which is new,** in `lost_writes` |
| `39cce25` | 9303¶ | 53 of 60 | 657,354 | 258,625 | 3,903,885 | 851 | 67 of 67 | P29 in `power_cuts`; P33 in `cut_leaver` and `lost_leaves`; P16 in `starved`, `forgetful` and `drawn_hubs`; P35 in `latecomers`. [See below](#at-39cce25) |
| `9add36d` | 9404¶ | 64 of 71 | 711,828 | 272,649 | 4,084,333 | 915 | 67 of 67 | P29 in `power_cuts` and `seated_contacts`; P33 in `cut_leaver`; P16 in `starved`; P30 in `last_contact`; P20 in `moved_bare`; P21 in `moved_saves`. [See below](#at-9add36d) |
| `3ad5a69` | 9505‖ | 63 of 71 | 679,089 | 271,656 | 4,034,702 | 888 | 67 of 67 | The same seven, and P20 in `moved_saves`; P16 in `dead_contacts`. [See below](#at-3ad5a69) |
| `0fd4c6c` | 9606⁂ | 66 of 74 | 738,758 | 355,679 | 4,779,354 | 891 | 75 of 75 | P16 in `dead_contacts`; P20 in `moved_bare` and `moved_saves`; P29 in `power_cuts` and `seated_contacts`; P30 in `last_contact`; P33 in `cut_leaver`. `old_of_nine` was void |
| `c51f228` | 9707⁂ | 64 of 74 | 785,149 | 356,408 | 4,874,447 | 885 | 75 of 75 | The same seven; P16 in `starved` and `lost_writes`; P33 in `lost_leaves`; **P22, which is new,** in `moved_bare`. [See below](#the-latest-runs) |

† Builds or simulations ran beside it at the lowest priority, and up to three other trials shared the core of `key_life`.

‡ On 14 cores and Linux 7.3, with the peers' folders on a disk that other work shared.

§ On 8 cores, beside the project's other checks. A model that had written part of the daemon ran it, and another judged the records again.

¶ On 7 cores, with a load average of about 40 on the rest for 9303, and about 25 for 9404.

‖ On 8 cores of a busy machine. Experiments shared the core of `key_life`, and cores of `skyreach` and `starved` as those started, before their load. A profiler sampled `drawn_hubs` for 45 s.

⁂ On 10 and 12 cores of a busy machine, side by side. With 9606, two runs of the first audit's `copies` and a minute of a build shared the core of `key_life`.

At `5cee468` 14 promises were broken. **Four trials have since given wrong answers:** `old_founder`, `old_of_nine`, `old_heirs` and `moved_saves`. All four are fixed, the last but for places that earlier versions handed out.
No trial has a founder that lies, so the cure for that, and what it leaves open, are [tried only in simulation](550-a-founder-that-turns-liar.md). `friends` was kept with seeds 6101, 7101 and 8101, but three runs do not show that its fault is gone.
With 9101 every leave in `friends` was clean again, and `new_faces` and `starved` were kept.

Some trials were also run by themselves. Those marked * shared a core with `key_life` of a run above, and with up to three of each other.

| Commit | Seed | Trials | Broken |
|---|---|---|---|
| `102a85f` | 4111* | `failing_disks`, `wrong_clocks`, `new_addresses`, `power_cuts`, and first forms of `old_majority` and `two_faced` | P29 in `power_cuts`; P16 in `old_majority` |
| `102a85f` | 4112 | `drawn_hubs`, `one_rollback`, `old_majority`, `two_faced`* | None |
| `102a85f` | 4113 to 4120 | `old_majority` | None |
| `d76b245` | 4203* | `cut_leaver`, first with fixed delays that missed the handover, and then as it is | None, and then P33 |
| `5b516bf` | 4404 | `storm`, `friends`, `blackouts`, `quitting`, `host`, `lone_seat`, `fresh_folder`, `failing_disks`, `old_majority`, `new_addresses`, `cut_leaver` | P33 in `cut_leaver` |
| `c2fb16e` | 5111* | `lost_writes`, `lost_writes_alone`, `certificates`, `old_founder`, `new_faces`, `showdowns` | P4, P8, P9, P12, P14, P26 and P30 in `old_founder`; P30 in `new_faces`. P2 in `showdowns` was a false alarm: the check took a player's two events for one |
| `c2fb16e` | 5112* | `showdowns`, `forgetful` | None, but `forgetful` was void, with P34: it started an empty peer with no contact, which rightly exits |
| `c2fb16e` | 5113 | `strangers`, `lying_game`, `lying_contact`, `one_old_of_many`, `old_of_nine`, `forgetful`, `latecomers` | P2, P8, P9, P12, P14 and P29 in `old_of_nine` |
| `c2fb16e` | 5120 to 5122 | `forgetful`, `lost_writes`, `lost_leaves`, `lost_recovery` | P34 in `lost_leaves` (5120, 5121): in both, paused peers died of SIGHUP in the second in which the shell that had started the run ended. Detached from it, both seeds were kept |
| `c2fb16e` | 5130 to 5143 | `forgetful` | None |
| `8514804` | 5203 to 5207* | `old_founder_late`; with 5203 also `old_pair` | P30 in `old_pair` |
| `8514804` | 5208* | `old_heirs` | P4, P8, P9, P12, P14, P26 and P30 |
| `8514804` | 5202 | `lying_game`, whose liar had stored no snapshot, and now begins with one that is not yet sealed | None |
| `c2fb16e`, `8514804` | 5202 | `starved`, side by side | P16: 25,893 answers of up to 6.6 s, and 49,317 of up to 8.7 s. Each event of a batch counts |
| `0b3e67c` | 5202 | `starved` | P16: 6,486 answers of up to 5.3 s. It delivered 7,740 events, where the two above had 13,312 and 11,869 |
| `0b3e67c` | 5301 | `lost_writes_alone`, `old_majority`, `old_founder`, `recovery`, `overruled` | None |
| `62d761e` | 6102, 6103 | `old_heirs`, `old_pair`, `forgetful`, `second_thoughts`, `lost_recovery` | None |
| `db377ca` | 6104, 6105 | `old_heirs`, `old_pair`, `old_founder`, `old_founder_late` | None |
| `9785306` | 7001 | `packages`, `failing_disks`, `walls`, `lost_writes_alone` | None |
| `9785306` | 7001 | `skyreach`, on four cores | None. A first try was void, for a mistake in its firewall rule |
| `9785306` | 7002, 7003 | `packages`. Only the second had a rush of calls before each fault | None |

`scripts/home-routers --peers 20 --rate 200 --seconds 45` (P43) passed at `c2fb16e`, with no miss in 161,180 deliveries that were owed. The verdict of one run before that was not kept.

At `62d761e` a real fork that had stopped as `diverged` stayed so after a kill and after a polite stop. One start with `--trust-folder` lifted that for good, until its friends reached it again. That was one run, outside the check.

### What a user sees

**P17. A peer that hears nobody for a second answers 504 long before the timeout. New at `7acca42`, and fixed.** With seed 9101, peers that had been live answered 264 calls as `unknown` after 1.3 to 8.2 s, where the timeout is 10 s:
169 in `cuts`, 61 in `recovery`, 30 in `storm`, 3 in `friends` and 1 in `packages`. Each peer was cut off or deaf, or its friends were killed or paused. Such calls were refused as `busy` before.
[The cure for a resumed machine](640-a-resumed-machine-refused-an-accepted-call.md) takes that for a resume, and ends each call that then expires as unknown at once. That was found by reading, and no build without it was run.
No answer is false. But 83 of the calls had no key, none of those was delivered, and their games could not know that.
Such calls now wait. With that, a dev build of `b3cfced` kept every promise in `cuts`, `friends`, `recovery`, `storm` and `starved`, with seed 9101. `packages` was not run again.

**P20 and P21. After a mere move, readers with no checksum are refused, at every peer and for good. [P21 is fixed](802-a-snapshot-with-no-checksum.md), and P20 is open,** as `moved_bare` shows. It was first seen in `trusted_anew` of [the upgrade check](#an-upgrade).
A lone host is moved and started with `--trust-folder`, as the documents say, and loses nothing. A reader that then resumed by position and history got 409 `given_up` at the host and at both later guests,
and was told to go back to position 881 of 3,062. P20 promises it the rest, and P21 that nobody is told this who has had no given-up event. At `d3b0cf7` only the host refused, and only until it had served a reader that far.
Such a reader now gets 409 `checksum_needed`, which does not say that any event was given up. Tests with real peers and a real daemon show that; `trusted_anew` was not run again.
It is still not served, which is [the price of curing a wrong answer](253-a-bookmark-in-other-events.md): no peer can tell a move from a restored backup. A reader that gives its checksum is served, and snapshots and `lost` gaps now come with one.
One case of P21 is left: [a checksum that an earlier version gave with a snapshot](981-a-snapshots-checksum-that-outlasts-it.md) which the peer no longer has gets `given_up` with `stands` 0.

**P8 and P9. Two seats that go back to their own earlier council make a second world, and nobody notices. [Fixed, within limits](510-an-old-council-goes-on-beside-its-friends.md).** See `old_heirs` and `old_pair`.

**P8 and P9. So did a founder that went back to when it was alone. [Fixed](455-an-evicted-founder-goes-on-alone.md), and kept at `8514804`.** In `old_founder` it is rolled back, rebooted and away for 20 s, so that its two friends evict it. It starts at its old address, with both in reach.
After 3.4 s it is `live`, and gives receipts for positions that hold other events at its friends. 97 s later both worlds were still accepting events. Away for half a second, it is told in time and catches up.

**P8 and P9. Two old disks split a council of nine. [Fixed](470-old-disks-in-a-larger-council.md), and kept at `8514804`.** In `old_of_nine` one position held two events, nine receipts were false, and three peers stopped as `diverged`. One old disk was borne.

**P30. A member that is past retention stays out if most of its council has left. [Known](327-the-last-council-as-a-root.md).** In `new_faces` it said `no_root` for 90 s, although it was given all three present members as contacts.
That case is fixed, and was kept at `1e17dde` with seed 9201, in one run of a dev build by the model that wrote the fix.

**P29. After a power cut, four of five friends wait for the fifth. Open, and the price of a fix.** All five machines reboot, and four come back with their own disks, which is a grown quorum. They say `holding` and accept nothing
until the fifth is back (in every run). At `5cee468` they went on, but [two old disks could then lose accepted events](361-two-old-disks-outvote-a-seat-that-remembers.md).
They still go on if they were only killed (`blackouts`), or with `--rollbacks 1` (`one_rollback`).

**P16. Calls take over 40 rounds when processors are short. [Open](392-calls-that-hang.md).** Eight peers on half a core each get 1,000 events at once. In two runs three or four batches were answered after 4.3 to 4.7 s, with seed 5101 about twenty after up to 5.2 s, and with 5202, on a busier machine, about seventy after up to 9.4 s. With 6101 none was, with 7101 two were, after 4.2 and 4.3 s, and with 8101 twelve, after 4.3 to 5.1 s.
With 9101, after a peer that is short of time had begun to refuse its backlog, none was. That is one run.
Every answer was true, and no delivery was late.

**P16. A world stalled again just after it had resumed. Seen once, and not traced.** In `old_majority` (4111) all five seats were connected again, two of them with old disks. One said `live`, and then nothing was sealed for about 8 s,
so seven calls took 6.4 s. Five trials shared that core. It did not show in eleven runs on a core of its own, but the trial had by then been changed to take its backups after the cut.

**P33. A peer that is told to stop exits with 1.** It says that the world may need it back, and a service manager takes that for a failure. Nothing is lost.
At `102a85f` any seat did so that quit a world which held, which `0f5f07d` fixed. **[It is still so](337-leaving-without-a-word.md)** if the peer's line dies just after its leave is sealed, although the others go on (`cut_leaver`, in every whole run that had it).

### At `39cce25`

The whole run with seed 9303 gave no wrong answer. Eleven trials were then added, and one of them did. `b5b0f19` is the release before.

**P21. After a mere move, a reader with a true checksum is told that its events were given up. The same at `b5b0f19`, and [since fixed](981-a-snapshots-checksum-that-outlasts-it.md).** In `moved_saves` a lone host is moved and trusted, and loses nothing. Two readers get `given_up` with `stands` 0.
One saved the checksum that came with a snapshot, which the peer has since dropped for newer ones, although its log has that position. [Journal 802](802-a-snapshot-with-no-checksum.md) names that as a cost.
The other's place is the last position that the log has dropped. One position earlier it gets a `lost` gap, and one later it is served. In both cases the peer only cannot compare the checksum.

**P30. A lasting contact with no vote that reboots waits for the others. New, and [the price of a fix](861-members-that-asked-no-witness.md).** In `last_contact` two of three are dead. The third, and a guest with no vote, hold
as `lasting_contacts_silent` for all of 90 s while the voters play. Both come in when the two are back. At `b5b0f19` only the guest waited.

**P35. A log can stay above twice its retention. [Since fixed in part](960-a-burst-that-outgrows-the-retention.md), and not seen before, though that code is unchanged.** In `latecomers` three peers ended with 8.07 MiB, and a retention of 4. The oldest stretch between two checkpoints goes only once the rest is seven eighths of the retention,
however large it is, and a burst had made one of over 4 MiB. The check looks only at the end: in mid-run, the logs of all six trials that outrun that retention with an absent member reached 10.4 to 11.7 MiB.

**P16. Eighty peers ran out of processor time as the founder handed over to 70 seats. Not seen before in this trial.** In `drawn_hubs` 13 calls took 8 to 13 s. It began before any fault, and about a third of the peers answered no status for as long.
That start was then run four times with each release, by turns. The peers themselves kept all six cores busy for about 0, 0, 4 and over 10 s, and at `b5b0f19` for 0, 2, 4 and 10 s. So it is not new. It was [traced later](#at-3ad5a69).

**P16. A world stalled again just after it had resumed.** In `forgetful` 91 calls took 4.3 to 6.2 s. Two seats of four said `live` once 32 old rounds were sealed. The other two had just been started, with an empty and an old disk, and the next round took 5 s more.
For 3.6 s of that all four had the same head, and [that was traced later](1000-stalls-that-the-checks-had-not-traced.md). It has the shape of `old_majority` above. In `starved`, which is known, answers took up to 9.9 s.

**P33. A leaver exits with 1 if the world stalls just after its leave is sealed.** In `lost_leaves` one seat of four had rebooted and another was then cut off. [The cause](337-leaving-without-a-word.md) is that of `cut_leaver`, but here the world did hold.

**P20** is broken in `moved_bare`, which is known: readers with no checksum got `checksum_needed` at all three peers.

| Commit | Seed | Trials | Broken |
|---|---|---|---|
| `39cce25` | 9304 | `dead_contact`, `dead_contacts`, `moved`, `moved_short`, `restored_host` | None |
| `39cce25` | 9304 | `last_contact`, `moved_bare`, `moved_saves` | P30, P20 and P21, in that order |
| `39cce25` | 9304 | First forms of `seated_contacts` and `early_kill` | P16 and P34, by the trials' own mistakes. One paused half the seats and did not note that the rest had no quorum. The other gave a command that needs a world file |
| `39cce25` | 9304 | Those two, corrected | None |
| `39cce25` | 9304 | `old_nine` | None |
| `b5b0f19`, a dev build | 9304 | `last_contact`, `moved_saves` | P30, at the guest alone; P21, in both cases |

The first four rows shared their cores with the planting of faults in the whole run's records.

### At `9add36d`

With seed 9404 no order differed, and no event was lost, repeated or skipped. The one false answer is the known `given_up` at a dropped snapshot, in `moved_saves`.
`power_cuts`, `cut_leaver`, `last_contact` and `moved_bare` broke as before, and in `starved` 1,951 answers took 4.4 to 4.7 s. `drawn_hubs`, `forgetful`, `latecomers` and `lost_leaves` were kept, which does not show that their faults are gone.

**P29. Players that quit politely cannot come back while most lasting contacts are gone. Not seen before.** In `seated_contacts` two of three have left for good. Two of the four other voters, one of them the last lasting contact, then left and were started again with their disks.
Both held as `lasting_contacts_silent` for all of 90 s, while the other two played. They had given up their seats, so they wait as [members with no vote](861-members-that-asked-no-witness.md) do. This was not run at `b5b0f19`. In simulation the lasting contact gets back in there, and the other does not. [No cure is safe](992-players-that-quit-and-cannot-come-back.md).

**P20. Over HTTP, a reader just before the log's start got an empty stream and no error. New at `9add36d`, and [since fixed](980-streams-that-ended-without-a-word.md).** In a trusted folder the peer cannot compare that checksum, and [should say `checksum_needed`](970-given-up-where-a-peer-cannot-compare.md).
The daemon had answered 200 by then, and only ended the stream, at each try. That was found by reading and shown with a lone daemon. The record of `moved_saves` has it too, but no check asked. One now does, and broke P20 there with the same seed.
The reader now gets 409 `checksum_needed`. It is still not served, so `moved_saves` still breaks P20.

### At `3ad5a69`

With seed 9505 no order differed, and no event was lost, repeated or skipped. The one false answer is again the `given_up` in `moved_saves`. This commit is from before the fixes of
[980](980-streams-that-ended-without-a-word.md), [981](981-a-snapshots-checksum-that-outlasts-it.md) and [1030](1030-a-busy-peer-that-answered-nobody.md).

| Promise | Trial | What happened | Journal |
|---|---|---|---|
| P16 | `starved` | 9,523 answers took 4.3 to 7.5 s. Each event of a batch counts | 392, and perhaps 1030 |
| P16 | `dead_contacts` | Not seen before in this trial. All four voters rebooted, and 84 calls at two followers took up to 6.1 s. All were accepted | 370, 1000 |
| P20 | `moved_bare` | Readers with no checksum got `checksum_needed` | 802 |
| P20, P21 | `moved_saves` | An empty stream at the log's start, and `given_up` at a dropped snapshot | 970 |
| P29 | `power_cuts` | Four rebooted seats of five waited for the fifth | 361 |
| P29, P30 | `seated_contacts`, `last_contact` | Two members with no seat held as `lasting_contacts_silent` | 861 |
| P33 | `cut_leaver` | Two leavers exited with 1 | 337 |

**P16. A peer that is short of processor time stopped serving its API. New, and [since fixed](1030-a-busy-peer-that-answered-nobody.md).** That is what `drawn_hubs` showed with seed 9303: 50 peers gave every status within 0.6 s, while 25 gave none for 7.7 to 15 s.
That world takes 3.7 of its 6 cores when it is calm, two fifths of it for BLS signatures, and all six after a fault.

**P39. A seat on 1 Mbit/s gave 51% of its line, where half is allowed.** That is in the new `far_skyreach`. No other peer gave over 30%. A seat cannot shed its votes, and [the benchmarks](../docs/benchmarks.md) fail the same limit at 10,000 peers.

| Seed | Trial | Result |
|---|---|---|
| 9505 | `far_skyreach` | P39, as above. 80,181 of 80,261 calls were accepted, with a p99 of 0.70 s. The mean peer sent 2.2 times the payload. Round trips were 48 to 337 ms |
| 9505 | `stragglers` | Kept. Of 55,616 deliveries one in ten came over 0.7 rounds after the receipt, one in a thousand over 2.4, and the slowest after 5.5. At that rate the promised chance takes 9 rounds |
| 1, 2, 9505 | `small_print` | Kept. The first two were read by a model, with no check, and the first did not yet ask why a start was refused |
| 9506 | `skyreach`, which now shares its code with `far_skyreach` | Kept. Its records were not given planted faults |

The eight new planted faults were caught.

Five trials were then run with seed 9505 at `1c0c72e`, which has those three fixes. `moved`, `latecomers` and `small_print` were kept. `moved_saves` kept P21, and broke P20 with `checksum_needed` at the log's start.
`starved` still broke P16, with 875 answers of up to 5.2 s. That is one run.

### The latest runs

The whole ordeal ran with seed 9606 at `0fd4c6c`, and with 9707 at `c51f228`, which adds [984](984-a-late-report-that-a-stop-loses.md).
`fab9376` adds [995](995-a-pause-uses-up-the-wait-for-held-rounds.md), and had only some trials, with seed 9808. The check was the same in all three.

| Promise | Trial | Seeds | What happened | Journal |
|---|---|---|---|---|
| P16 | `starved` | 9707 | 4,593 answers took up to 8.3 s. Each event of a batch counts | [392](392-calls-that-hang.md) |
| P16 | `dead_contacts` | 9606, 9707, 9808 | All four voters rebooted, and 5 to 28 calls at followers took up to 5.7 s | [370](370-the-fuzzer-was-easier-than-it-said.md), [1000](1000-stalls-that-the-checks-had-not-traced.md) |
| P16 | `lost_writes` | 9707 | Three seats of five rebooted twice in 2 s, and 15 calls at another took up to 5.8 s. The world sealed 21 rounds, and then stood still for 3 s more | Probably the same. Not traced further |
| P20 | `moved_bare` | 9606, 9707 | Readers with no checksum got `checksum_needed` | [802](802-a-snapshot-with-no-checksum.md) |
| P20 | `moved_saves` | 9606, 9707, 9808 | So did a true checksum just before the log's start. P21 was kept | [981](981-a-snapshots-checksum-that-outlasts-it.md) |
| P22 | `moved_bare` | 9707 | A delayed commit moved a refused cursor from 7 back to 0. Not seen before, but the last release does the same. Fixed at `dee1731`, where the model that fixed it ran `moved`, `moved_bare` and `moved_saves` with this seed, and only P20 broke. No other trial ran there | [1001](1001-a-delayed-commit-moves-a-refused-cursor-back.md) |
| P29 | `power_cuts` | 9606, 9707, 9808 | Four rebooted seats of five waited for the fifth | [361](361-two-old-disks-outvote-a-seat-that-remembers.md) |
| P29 | `seated_contacts` | 9606, 9707 | Players that had quit held as `lasting_contacts_silent` | [992](992-players-that-quit-and-cannot-come-back.md) |
| P30 | `last_contact` | 9606, 9707, 9808 | So did two members with no seat | [861](861-members-that-asked-no-witness.md) |
| P33 | `cut_leaver` | 9606, 9707 | Leavers whose line died exited with 1 | [337](337-leaving-without-a-word.md) |
| P33 | `lost_leaves` | 9707 | So did one whose leave was sealed just before the only other seat was paused | [337](337-leaving-without-a-word.md) |

**At `fab9376`, 35 of 39 trials were kept,** in three batches on 3 to 6 cores each. The other 4 are in the table. These were kept:
`blackouts`, `cuts`, `dead_contact`, `forgetful`, `fresh_folder`, `friends`, `host`, `lone_seat`, `lost_leaves`, `lost_recovery`, `lost_writes`, `lost_writes_alone`, `lying_contact`, `moved`, `moved_short`, `no_contacts`, `old_founder`, `old_founder_late`, `old_heirs`, `old_majority`, `old_nine`, `old_of_nine`, `old_pair`, `one_old_of_many`, `one_rollback`, `overruled`, `quiet_blink`, `quiet_eviction`, `quitting`, `recovery`, `restored_host`, `seated_contacts`, `second_thoughts`, `slow_survivor`, `storm`.
Every planted fault that fitted their records was caught.

`dead_contacts` has now broken P16 on four seeds in a row, the first of them with the last release's code.
One stream ended with [a `refusal`](980-streams-that-ended-without-a-word.md), in `moved_bare` with 9707: its peer replayed a trusted start, and its place had no checksum. The check records that item, but judges only the 409 that follows.
Only `moved_bare` and `moved_saves` met `checksum_needed`.

**`old_of_nine` was void with 9606, by a race in the check.** It did not find a peer's watermark, although the file had been made at that peer's start and written until its kill.
The check lists the daemon's open files once, and takes none if one is closed meanwhile. That listing failed so in 62 of 3,000 tries, on a process that opens and closes a file. It is unchanged.

### What changed in the check

- **Rollbacks.** A peer now renews its stamp every 3 s, so the original check's rollbacks could be noticed, and the run with seed 4101 asked less of them than was meant. They now bring back the old file, and half of the random ones come with a reboot.
  With seed 4202, six of the ten rolled-back peers started unawares. A peer that is killed and not rebooted can tell by its watermark.
- **P24 ignored every 409,** which a diverged peer now answers where it has no snapshot that stands. That hid no loss: each of the 18 with seed 4101 came after the peer had confirmed six or more later snapshots, it promises to keep four,
  and within a second of its repair the game had one. A 409 is now a breach unless the record shows four such later ones. A 404 is a breach even then, as before.
- **Nine trials are new.** `failing_disks`, `wrong_clocks` and `two_faced` try a part of P42, P40 and P41, which had no check.
- **Eighteen more followed,** for lost writes, old disks, latecomers, strangers, two more kinds of liar, showdowns (P44) and certificates (P45). P3 leaves a showdown's own events to P44.
- **`packages` tries the other half of P44.** Games in C, C#, Node.js and Python, and the two clients, are compared with the daemons' readers through kills, pauses, cuts, leaves, old disks, a power cut and a recovery.
  Four bugs were also put into copies of the packages, for two runs with seed 7002. A client that skips an event and a look-up that says `never` too soon were caught in both. A timeout that is reported as a refusal was caught only in the first.
  A client that retries under a new key was missed in the first, so each fault now follows a rush of calls, and the second caught it.
- **`skyreach` tries a part of P39:** 2,000 events a second for 40 s among 24 peers, with churn, 1% loss and a tenth of all pairs cut apart. In both runs the mean peer uploaded 2.0 times the payload, where 3.3 is allowed.
- **Eleven more are for lasting contacts, trusted folders, a ticket and an old council of nine.** Readers can now give checksums, and do so only in three of those. Any `checksum_needed` is a breach of P20.
  No trial resumes a machine's memory, forges a refusal, or has members lie about addresses or hosts.
- **A trial that goes on past an unpaid debt** now first waits for open calls to end, so that none can pay it late.

A model that had made none of the earlier changes compared both checks with their forms at `5cee468`, and found no promise, limit or check weaker.
The same was done for the checks and the project's tests from `9785306` to `f3fafaf`. None is weaker, and no scenario changed. Two tests of a lying founder are no longer expected to fail, and five new ones are.

`far_skyreach` has since added the distances and narrow lines of P39, `stragglers` [what a run can say of P38](../audit/ordeal/README.md#the-chance-of-a-miss), and `small_print` four of the twelve promises that were listed later.

It still lacks the size of P39, and cannot show the chance of P38. `packages` tries no snapshots, showdowns or `lost` gaps. Its liars are all shipped daemons, so none sends a malformed message, and those with a bad certificate refuse to start by themselves. `read_only_world` now ends at once, since a peer will not found a world from a read-only file.

## An upgrade

[`upgrade.py`](../audit/upgrade.py) ran real daemons of `d3b0cf7` (a dev build) and `7acca42` on the same folders, on a tmpfs. 17 of its 18 cases were kept.
Its first runs were stopped by three mistakes of its own: it took a newcomer's `lost` gap before a snapshot for a loss, expected two of three killed seats to go on, and did not trust three folders that were taken for copies.

**Forwards, nothing was lost, reordered or repeated.** The worlds had 1, 3 and 10 seats, keyed events, snapshots, cursors and checkpoints, and some had presence, a recovery or a trusted start. They were stopped under load, politely or by `kill -9`.
The new daemon kept every receipt, answered retries alike, and went on. One newcomer joined at the snapshot, and another replayed all from the first checkpoint. Two of three that were all killed wait for the third, under either version.

| What else was done | What happened |
|---|---|
| A newcomer knocks at peers of the other version | It exits with 1, and says that its contact may run another version |
| One member of three is upgraded alone | The other two go on. It holds as `outnumbered`, asks for them to return, and offers the owner's recovery. **It does not name the version,** since only a newcomer reports being turned down |
| The old daemon starts on a folder that the new one has written | It holds as `folder_is_copy`, and notes that in the log. If all seats were started so, **the new daemon then holds too,** until their folders are trusted. Nothing was lost |
| The same, with `--trust-folder`, in a world that the old daemon founded | It works, and so does the new one afterwards |
| The same, in a world that the new daemon founded | It seems to work. But after the next upgrade **a newcomer stops as `diverged`,** with `conflicting_proofs`, in two runs of two. By reading: the old daemon takes the ledger's `needs_two` for another flag and clears it, so its checkpoints differ from a replay's |
| The old daemon starts on a log that has sealed a trusted start | It exits with 1, and leaves the log untouched. But it calls the log damaged, and **advises moving segments away,** which would lose their events |

The last four had one cause: the folder still said format 7, although the old daemon cannot read all that is in it.

**Those four are [fixed](772-a-folder-that-still-said-format-7.md):** the first start now makes a folder format 8. With that, and the script unchanged, `three_killed`, `lone_left`, `back_three`, `back_new_world` and `back_trusted` were run once, and all were kept.
In the last three the old daemon exited with 1, said that it does not read format 8, and left all seven logs untouched. The new one then went on with no `--trust-folder`, and both newcomers joined.

**From `b5b0f19` to `39cce25`, both release builds, all 19 cases were kept** in one run. A newcomer at peers of the other version exits with 1. A new newcomer, and a member that is upgraded alone, name both versions.
The old daemon goes on with folders that the new one has written, since the log's format is the same, and so does the new one afterwards.

**From the last release, `ef6dd35`, nothing was lost, reordered or repeated.** The old daemon was a release build of `3ad5a69`, which has the same code. All 19 cases ran at once on three cores.

| To | Kept | The others |
|---|---|---|
| `dc61759` | 18 of 19 | `mixed` |
| `fab9376` | 16 of 19 | `mixed`. `three_left` and `three_killed` stopped before the upgrade, since the old daemon had not logged enough in 8 s for a checkpoint. Run again by themselves, both were kept |

`mixed` expects that a member which is upgraded alone cannot publish. That holds only across link protocols, and these two speak the same, so it published. The case is unchanged, and its second half did not run.
In its place, a copy of the script upgraded worlds of three and five under load, one peer at a time, by kills and by leaves. Newcomers of each version joined at the other, and one peer went back. Both were kept, at both commits.

## The tests, from `d3b0cf7` to `7acca42`

A model that had made none of the changes compared every changed test, scenario, limit and excuse with its earlier form. The ordeal and the first audit are unchanged. These were weaker:

| What | How it is weaker | The cure |
|---|---|---|
| `regressions/crowded-server` | Its limits are stricter, but peers now admit so little that no server is crowded. With the fix that it pins switched off, as `scripts/plant-bugs` does it, 0 of 12 seeds fail, where over 3 must, and all 453 stories of the core pass too. Its limit of 20 hung calls also lets the untraced ones of two seeds pass | A test that fills a server's uplink by other means: narrower lines will not do, since at 0.35 Mbit/s calls hang on 10 of 12 seeds with the fix too. An expected failure for those seeds |
| The lab's default of no lasting contacts | The sweep of recoveries, the seed 286, the rows of `Trial`, `Trials` and `Sim`, and nearly all scenarios now run with none, and no longer with three. In a separate run, 133 seeds of recoveries with three all recovered | `try_listed_and_not` for the recoveries, and one pass of the scenarios with three |
| The fuzzer's `LeftOut` | The command fails such a seed, but the sweeps in the tests pass it, and no longer show that the newcomer gets in once it has contacts that run. A contact that runs and has not joined now counts as gone too | Restart it as before, require full recovery, and still report `LeftOut` |
| The row of seed 5091021 | It was deleted, where the list says to mark it `FIXED` | Put it back |
| The tests of snapshots' hashes | They are as strict for f + 2. But every upgraded world keeps f + 1, and nothing now shows that f reports seal nothing there | Assert that in `a_world_from_before_that_rule…` |
| `a_trusted_folder_takes_the_bare_positions_that_it_has_served` | Its replacement demands the opposite, which breaks P20 and P21 | Keep the old one as an expected failure, with a known issue |
| The newcomer whose only contact dies, and the guest's ticket | Both passed, and are now expected to fail. They still check the events, and that a fresh root works. This is the declared price of curing a wrong answer. A guest's ticket with its issuer running still has a test that passes | None is known |

All rows are now cured (the first by a unit test, `a_server_whose_uplink_is_never_idle…`, and the last by a fix, with both tests as they were), except for parts of the first two: `crowded-server` still allows 20 hung calls, and the rows of `Trial`, `Trials` and `Sim` and nearly all scenarios still run only with no lasting contacts.

These are as strict or stricter: the tests that use `forget_marks`, the overload and lost-crew tests in `deadline.rs`, the former known issues that now pass, and `plant-vote-bugs`.
The test of a game's states lets only the new `delayed` come in between. `no_member_still_replays…` keeps its seed, whose run has changed, so it shows little.

## The first audit

```sh
cargo build --release && audit/run target/release/murmuration --seed 1
```

It runs 24 trials on real processes in about a quarter of an hour, checks their records against
its list of promises, and exits non-zero if one is broken or a check misses its planted lie.
It needs Linux with user namespaces, Python 3.11, `ip` and `nft`. The seed fixes victims, payloads and
intended times, but not how the processes are scheduled. Allow 5 GB for `--out`.
`--only hubs hub_disks` runs just the two worlds of 80 peers, which take about four cores and three minutes each.

## `copies`, at `c51f228`

With seed 9606 it broke as before, by [the known refusal of bare positions](802-a-snapshot-with-no-checksum.md): its games got nothing after position 1,699.
A copy of the audit whose games resume with their checksums was then run with the same seed. It was kept, with all 2,195 events compared. The trial itself is unchanged, and the other 23 were not run again.

## All 24 in one go, at `3ad5a69`

With seed 9505, **19 were kept**, and all 39 checks caught their planted lies. They made 340,522 calls, 134,234 events and 3,636,965 deliveries. No order differed, and no event was repeated or skipped.
Eight trials at once saturated the 8 cores, and for the first 150 s the ordeal was still planting faults on one of them.

- **`copies`** broke as at `39cce25`: after `--trust-folder` its games have no checksum, and got nothing after position 1,763. So no reader compared the later receipts.
- **`thirds`, `draws`, `crowd` and `stampede`** had deliveries that were late, or healthy peers that refused calls or gave no answer. Most of their peers went for over 3 s without giving a status, and in `crowd` for up to 53 s,
  which fits [1030](1030-a-busy-peer-that-answered-nobody.md).
  With the same seed and two trials at a time, three were kept, and `stampede` again had late deliveries (1,314, some of nearly 8 s). Alone it was kept. The failures under load stand.
- **A false alarm in `draws`.** It expects eight seats after a handover, and found seven. Three members had just been evicted, the new council's draw was from before that, and a vacated seat is never refilled. Every status said seven. The check is unchanged.
- **`oblivion`** was kept, and twice more by itself on two cores, with seeds 9305 and 9506.

## Thirteen of the 24, at `39cce25`

With seed 9305, six at once on four cores, `disks`, `owner`, `overruled` and `retention` were kept. So were `quitting`, `churn`, `thirds`, `crashes`, `cuts`, `blackouts` and `amnesia`, all at once on seven. The other eleven were not run.

- **`copies` is broken by [the known refusal of bare positions](802-a-snapshot-with-no-checksum.md).** It ends with `--trust-folder`, and its games resume with no checksum, so they got nothing after position 1,800.
  `accepted_is_kept`, `within_40_rounds` and `lookups_are_true` then object to all that follows. All three logs end at 2,296, as the receipts do, but no reader compared those events. The trial is unchanged.
- **`oblivion` broke `goes_on`,** with 12 breaches. Two of six were cut off and killed, which left a bare quorum. Sealing stood still for about 2 s, and two of the four refused calls as `holding`. [A third was short of processor time](1000-stalls-that-the-checks-had-not-traced.md).

## All 24 in one go, at `48441e2`

With seed 7102, on 14 cores of a busy machine with Linux 7.3, **all 24 were kept**, and all 39 checks caught their planted lies. They made 259,945 calls, 127,701 events and 3,308,125 deliveries,
of which 1,341,878 were owed in 40 rounds. Finding 11 did not show, but one run does not show that it is gone.

## All 24 in one go, at `cb01af2`

With seed 4303, on 8 cores of a busy machine, **22 were kept**, and all 39 checks caught their planted lies. No check of order, duplicates, lost events or false answers found a true breach. Findings 8 and 9 below did not show.

**11. Peers that had said `live` after a storm then refused calls as `holding`. Open.** In `hubs` the last faults stalled the world for 8 s, of which 4 were after the storm. When that ended, 37 of the 80 still said `live`, so the audit took them to be well.
Most then said `holding` for about 6 s, and `goes_on` counts 39 breaches. The world went on by itself, and all were live 16 s after the storm. The check is unchanged. Why sealing took 4 s to resume was not traced, but [journal 495](495-live-and-then-holding.md) has the likely causes, and a test.

**A false alarm in `overruled`.** The audit took events that a recovery later gave up out of each stream, but left a `late` gap that followed them, and `no_quiet_skip` then saw a hole that no reader had seen.
That check now reads whole streams, so it also covers what is later given up. Judged again, the same record is kept.

**One expectation was replaced before the run.** `copies` failed at `102a85f` (seed 4111), since a peer that was rolled back now says `is_copy` once it finds a vote of its own that it has forgotten. That is true of it.
It must now start without saying so, and a restored one must say so in its first status. A rolled-back peer may say it later, but not after it has been live and has started again.

## With hubs, trees and lasting contacts

**No run broke order, one world, at-most-once or a publisher's order, lost an accepted event, or delivered a refused one.**
The machine's load was 35 to 75 on 32 cores, mostly from other work. The 24 trials were not then run in one go.

The worlds of 80 have rounds of 200 ms and about 40 events a second, on loopback. Before each fault the peers' totals showed 16 or 17 hubs admitting parcels,
68 to 80 seats prevoting drafts, and about 24 parents pushing.

| Core of | Seed | Trial | Calls | Events | Deliveries | Owed in 40 rounds, and none late | Parcels repeated in the two series of short cuts | Verdict |
|---|---|---|---|---|---|---|---|---|
| `2420689` | 41 | `hubs` | 7,602 | 5,504 | 506,368 | 274,294 | 38 | A false alarm, below |
| `2420689` | 42 | `hub_disks` | 9,001 | 5,658 | 520,536 | 310,830 | | Kept |
| `dfcfd7c` | 44 | `hubs` | 7,367 | 5,538 | 509,496 | 287,919 | 41 | Kept |
| `dfcfd7c` | 46 | `hubs` | 7,445 | 5,540 | 509,680 | 281,428 | 45 | Kept |
| `dfcfd7c` | 46 | `hub_disks` | 8,493 | 5,384 | 495,328 | 289,457 | | Kept |
| `1ac5060` | 48 | `hubs` | 7,603 | 5,892 | 542,064 | 273,936 | 43 | Kept |
| `1ac5060` | 48 | `hub_disks` | 8,795 | 5,324 | 489,808 | 293,423 | | Kept |

To see that `hubs` can fail, `Ledger::count` was made to count a second parcel with the sequence number of the last. The trial then found 53 events delivered twice (seed 45).
Seed 41 cut only the hubs' packets, which repeated just 2 parcels for lost acknowledgements, since any neighbour gives one. The publishers are now made deaf.

The 22 smaller trials ran once, with seed 43 at `2420689`, and **18 were kept**. The machine's disk filled, so five were started again on a tmpfs.
`draws` and `oblivion` showed finding 8, `owner` finding 9, and `retention` finding 10. `retention` failed again when only the world's file listed
lasting contacts, as a running peer does not read that. Once the peers were given them too, it and `oblivion` were kept (46, at `dfcfd7c`).

**8. A status can name a council from far beyond its `round`. Open.** While a peer replays, `council` is that of its ledger, and `round` is what it has synced.
A peer with an empty log said round 0, with the six seats that sat only later, for half a second (`oblivion`, 43). Another said round 446, with the council of round 480 (`draws`, 43).
Both were `catching_up`, and no event was affected. `one_council` is unchanged, so it fails whenever it happens to ask at such a moment.

**9. Just after the owner's recovery, a live peer answered 504 within 1.2 s. Open.** All seven were retries of keyed calls that had been open since before the recovery, while the only other seat took 2 s
to replay it (`owner`, 43). They expired, and `1954ace` makes that `unknown` on purpose. Each was accepted at the next try, and delivered once. But operations.md gives 504 only for the timeout of 10 s, so `goes_on` objects.

**10. Without lasting contacts, a member that is past retention no longer comes back by itself.** Three of eight waited for a checkpoint until the trial gave up, and said so (`retention`, 43).
The documents now say this, so `retention` and `oblivion` list three lasting contacts. A new world's file lists none.

**A false alarm.** In `hubs` (41) nobody called the lone founder for 9.998 s, and the call that came then was delivered in 0.22 s. `goes_on` counts that as a silence of over 10 s. It is unchanged.

### Repeated at `3f02d52`

The same trials and checks, unchanged, were run again by a model that had written part of the code, on machines of 8 cores. `hubs` and `hub_disks` were kept (seed 51). Of the other 22 (seed 52, eight at a time,
load average 36), 15 were kept. No check of order, duplicates or lost events failed.

- `thirds`, `amnesia`, `drawn_storm`, `overload` and `rush` failed `one_council`: a peer's status named a council that does not fit its `round`. That is still open.
- `owner` failed as before, with 504 just after a recovery. That is still open.
- `stampede` had deliveries of 5 s and refused light calls. Run alone with the same seed it was kept, and so was `overload`. The failure under load stands.

### The project's own tests

Every test, scenario, list of known failures, excuse and rule of the checker that changed between `1ffac38` and `1ac5060` was compared with what it had been. These ask less than before:

| Change | Judgement |
|---|---|
| Every scenario has three lasting contacts by default, so the fuzzer's tests stopped trying worlds with none | Without cause in four tests, which now run both ways |
| The same, in `small_worlds_in_homes_stay_safe_and_recover` | **It fails without them:** 13 of its 100 seeds get stuck, such as 5000010, and 76 recover where 80 must. Newcomers wait for most of their contacts, of which some are stale. The README admits that rule |
| Seed 2366858 could end with any excuse | Its trace shows the only seat losing its whole log, so it must hold. The test now demands just that |
| `skyreach` dropped `upload.p99_over_mean = 2` for half of each line, and listed that as failing | The new limit is met (0.445 at 400 peers) and now enforced. **The old one is not met:** the ratio is 5.3, as hubs and feeders are meant to work harder |
| Those who flood with `flood_events` were muted, and are now not punished | The test demands more for honest publishers. But `known/flooders` is open: calls hang at a slow line |
| Stories and daemon tests in which a member skips list a lasting contact | With cause: finding 10. Their assertions are the same |
| Skyreach's churn test, and the helpers of other tests, wait for seats | With cause, and the same assertions. A founder that dies while its guests are live but not yet seated now stops the world |
| In the trial of recoveries, the owner gives a checkpoint to a lasting contact that asks | With cause: owner.md says to. The trial does not check that asking was necessary |
| The fuzz target with a cheater went, with its corpus | The tests of a hostile member replace it, but no coverage guides those |
| A quiet host must drop 100 kB of its log, where it was a third | With cause: its empty rounds now take 140 kB, where they took 2 MB |

`stampede.toml` changed only in a comment. The fuzzer's excuses and the matching of known failures became stricter. The other tests that went were renamed or went with their mechanisms.

## The runs before hubs

Both are at `75cc958`, and **each kept 21 trials of 22**. In each, all 37 checks caught their planted lies.

| Seed | Calls | Events | Repeated | Lookups | Deliveries | Owed in 40 rounds, and none late | Broken |
|---|---|---|---|---|---|---|---|
| 36 | 236,615 | 112,285 | 12,260 | 46,750 | 1,980,769 | 767,534 | `draws`, by [the audit's own mistake](#where-the-audit-was-wrong) |
| 37 | 239,073 | 108,392 | 12,511 | 49,989 | 2,083,592 | 692,809 | `copies`: finding 7, fixed since |

## Broken promises

Apart from finding 1, no run broke order, one world, at-most-once, only-if-broadcast or resume, skipped an event quietly, lost an
accepted one, delivered a refused one, or answered a lookup falsely. These did break:

**1. A side that the owner had overruled went on as a second world. Fixed in `003f1b2`.** Two peers of five
were cut off and recovered, and the cut healed after 11 s. The other three, which should stop as `diverged`,
were still live and accepting events 90 s later (seed 31), and in another run stopped only after 85 s (32).
Each side had dropped the other, so nobody called. The recovered side now goes on calling those that it dismissed.

**2. Two polite leavers stranded the last peer. Fixed in `9387213`.** Of four, one was killed and two quit, which
takes over 100 rounds. One of them was holding for under a second just as its first 100 ran out, so it gave up while its seat was needed.
The world held until the audit restarted the others, 100 s later (32). This depends on timing and showed in
one run of three before the fix, so later passes say little.

**3. A peer on its way off the roster said `live`. Fixed in `1a27bc9` and `abbeb34`.** After a pause of 11 s, or with a
lost vote key, it accepted calls for 3 s and then refused them as `joining` for 3 s, with no new fault (31, 33, 34).

**4. A batch had a 503 among its `skipped`. Fixed in `9e01109`.** The peer had been paused in the middle of it (30).

**5. A calm peer refused everything for 2 s. A cause is fixed.** In `starved`, 5 s after the last fault, one peer
of eleven answered 429 to every call, large or small (30). It was seen once, on a machine with a load of 80.
On one core the same happens when processors run short just after a large event, which then used up the share for small ones too ([journal 109](109-one-member-against-all.md)).

**6. Worlds stalled for seconds when the machine was overloaded. Not told apart from the machine.** With seed 32, healthy peers in `crowd`, `thirds`,
`amnesia` and `draws` answered 503 or 504, or delivered after more than 40 rounds. The load was 80 or more on 32 cores, and the audit's own timer was up to
2 s late. With seed 33, a bare quorum in `quitting` refused two calls as `holding`, and `stampede` refused one light call.

**7. A world of three stalled again after a cut had healed. Fixed in `6e9a7c8`.** In `copies` (37), with one peer restored from a backup, all three seats were needed. A second after the heal
one said `live`. But the peer that had been away stood 32 rounds behind until 7 s after the heal, so nothing more was sealed, and the first refused 28 calls as `holding` over 3 s.
The world then went on by itself, and lost nothing. The machine was not overloaded. It showed in one of seven runs.
The laggard's requests for parcels had used up the rate limit that its request for history shared ([journal 109](109-one-member-against-all.md)).

## Limits that changed with the council

| Was | Is | Why |
|---|---|---|
| A leave ends within 10 s | Within 20 s; a lone leave from a calm world within 92 rounds | The documented times |
| Three of five go on after all have restarted, in `crashes` and `blackouts` | Four must; in `crashes`, three must accept nothing for 6 s | The grown quorum bears a rollback |
| Above 48 members, the world may stop once a quarter are gone | Only once it lacks a quorum | Stricter, as promised |
| A retry need not settle after a lost log or a `lost` gap | It must, unless its log is lost and nobody retains the rounds | Stricter, as promised |
| One game at each peer | A second adds a quarter more calls, and looks its keys up | Lookups are new |
| Four trials at once, in one session | Eight, each in its own, with the peers at a lower priority than the audit | Time, and the next section |

## Where the audit was wrong

- **Its readers lagged in `stampede`,** by up to 14 s, which failed `within_40_rounds` with seeds 30, 32, 33 and 34. In 98% of those cases the peer's own status
  had shown the event in time, and in none did it lack the event after 4 s. The audit now decodes each payload once, and runs ahead of the peers. The limit is unchanged.
- **It compared councils across the edge of a term** (32 in `draws`, 33 in `one_council`). A status names the council after the last sealed round, but shows the last delivered one.
  Statuses from well within a term are now compared with each other, and any other must name its term's council or the next's.
  That second half was added after the runs below, and the records of seed 37 were judged again with it.
- **It wanted a delivery every 10 s from a founder that nobody had called** (34, `crowd`). A silence is now excused only if no healthy peer was called in it, or the first call came after its first 10 s and within its last 10.
- **It gave a newcomer one contact, which it had just paused,** and waited for the newcomer before waking the contact (36, `draws`). Paused peers are no longer chosen.

Trials also got a session each (`6ac1618`) after the overload of seed 32. That eased the conditions of findings 5 and 6, so later passes do not show that those are gone.

`blackouts` is a mild test of torn writes, since few logs have an unsynced record to tear.

## Every run

On one shared machine of 32 cores, with a load average of 30 to 85, or under 20 for the last three. Each is `audit/run BINARY --seed SEED`.

| Commit | Seed | Trials kept | Broken |
|---|---|---|---|
| `dc2daa2` | 30 | 9 of 14, by the audit as it was before the council | Findings 4 and 5; slow readers; `crashes` and `blackouts` waited for three of five |
| `dc2daa2` | 31 | 4 of 7, `--only` the new ones | Findings 1 and 3 |
| `3e08d33` | 32 | 15 of 21 | Findings 2 and 6; slow readers; the edge of a term |
| `bda4f96` | 33 | 11 of 22; 18 when the same records were judged with `one_council` corrected | Findings 3 and 6; slow readers |
| `6ac1618` | 34 | 19 of 22 | Finding 3; slow readers; the uncalled founder |
| `abbeb34` | 35 | 22 of 22 | None. The machine's disk filled after 7, and the other 15 were then run on a tmpfs |
| `75cc958` | 36 | 21 of 22 | The paused contact |
| `75cc958` | 36 | 1 of 1, `--only draws` with that corrected | None |
| `75cc958` | 37 | 21 of 22 | Finding 7 |

## Before the council

Twelve runs, up to `59b36e7`, found four broken promises. `git log -p audit/findings.md` has the whole account of those.

| Finding | Fixed in |
|---|---|
| A keyed retry was delivered twice by a peer that came back past retention | `ecd7f5b`, which answered `unknown`. [Keys are now in the history](94-keys.md) |
| A busy lone founder let nobody in | `248a0a3` |
| Honest publishers were muted for five minutes after an overload | `c661bad`, `d1bbe6d` |
| In an overload a live peer answered 504, where 200 or 429 is promised | `55daedb` |

## The ordeal's runs from `8d3d7b30` to `5f0d1494`

A model that had written none of the vote ran `python3 audit/ordeal TRIAL… --seed K` on 3 to 5 cores of a busy machine of 32. Its two runs cover 52 of the 74 trials, on builds from just before `8d3d7b30`.
Both builds have the votes of several rounds, and only the later has log format 9. Of those trials only `drawn_hubs` has a council that is large enough to cast such votes.
The model that wrote the vote then ran ten trials at `f59754b`, on 26 cores: `skyreach`, `far_skyreach`, `stragglers`, `drawn_hubs`, `starved`, `rush`, `lying_game` and the three that broke below.
The trials `gateways`, `visitors` and `visitors_overruled` broke no promise at `5d59fc16`, with seed 18801. In an earlier run of `gateways`, with seed 1, a client read nothing for at most 0.6 s when its gateway died or lied, and 1.6 s when it stalled. The busiest gateway sent 1,694 of its 2,000 kbit/s.

A model that had written neither the rule of trust nor the channel ran 28 trials at `fafbc721`, mostly of joining and recoveries, up to three to a core. It ran the two trials of clients at `1ea21138`, and those with ten others at `c304a885`, while the machine had about four times more work than cores.
A model that had written none of the code ran `lost_writes`, `lost_recovery` and `visitors_overruled` at `4041f1f0`, each on a core of its own, of which other tenants took a third.
It ran the first two, `old_heirs` and `old_founder_late` at `fc16d116`, on a development build and beside the other checks.
Another ran 31 trials at `abebf661`, two at a time on one core. `lying_game` was void, since its liar stored no snapshot.
A model that had written none of the vote ran the latest trials on two to four cores of a busy machine, at `5f0d1494`, `51de715b` and a development build of `ad24e1c8`. Two of clients were run again, since their program had not been built.

| Commit | Seed | Trials kept | Calls | Events | Deliveries | Faults | Planted faults caught |
|---|---|---|---|---|---|---|---|
| `5f0d1494` | 12307 | 28 of 29 | | 97,231 | | 495 | All 45 that fit the records of two trials. The rest were not run to the end |
| `51de715b` | 12306 | 11 of 11 | 41,016 | 19,144 | 270,516 | 67 | All 51 that fit a record |
| `ad24e1c8` | 12305 | 4 of 5 | 41,621 | 13,391 | 227,343 | 74 | All 44 that fit a record |
| `ad24e1c8` | 12304 | `two_faced` and `lying_game`, of those two | 10,744 | 6,690 | 207,698 | 9 | All 37 that fit a record |
| `abebf661` | 12304 | 28 of 31 | | 60,692 | | 478 | All that fit the records of 18 trials. The rest were not tried |
| `fc16d116` | 12203 | 4 of 4 | 17,967 | 7,321 | 93,871 | 59 | All 44 that fit a record |
| `4041f1f0` | 12203 | 3 of 3 | 16,067 | 6,458 | 75,426 | 61 | All 50 that fit a record |
| `c304a885` | 12202 | 8 of 12 | | 35,281 | | 261 | Not run to the end |
| `1ea21138`, clients | 12201 | 2 of 2, but for P37, which now concerns members only | 8,080 | 5,650 | 87,674 | 38 | 47 of 48. The other was badly placed, and is mended |
| `fafbc721` | 12201 | 24 of 28 | 157,091 | 59,596 | 907,576 | 340 | All that fit a record |
| `f59754b` | 11203 | 7 of 10 | | | | | Not run to the end |
| Just before `8d3d7b30` | 11202 | 33 of 35 | 249,758 | 104,118 | 1,739,936 | 426 | All that fit a record, but one that was too mild and is mended |
| An earlier draft of that | 11201 | 25 of 26 | 220,684 | 103,028 | 1,334,931 | 289 | All 55 that fit a record |
| `9709835`, the last whole run | 31337 | 67 of 74 | | | | | 75 of 75 |

| [Promise](../audit/ordeal/PROMISES.md) | Trial | Last seen with seed | What happened | Journal |
|---|---|---|---|---|
| P16 | `lost_writes` | 12202. It was kept with 12203 | Three seats of five rebooted, and 57 calls took up to 6.4 s | Not traced |
| P16 | `visitors_overruled`, `lost_recovery` | 12202. Both were kept with 12203 | 23 and 10 calls at members took up to 9.4 s. The check itself was held up meanwhile, so a lack of processor time is the likely cause | Not traced |
| P16 | `two_faced` | 12304 | 71 calls were slow, and one took 12.3 s. The trial had half of a core, where it asks for two. With two it was kept, on that seed and on 12307 | Probably [392](392-calls-that-hang.md) |
| P29 | `power_cuts` | 12307 | Four rebooted seats of five waited for the fifth | [361](361-two-old-disks-outvote-a-seat-that-remembers.md) |
| P20 | `moved_bare` | 11204 | After a start with `--trust-folder`, readers with no checksum got `checksum_needed` | [802](802-a-snapshot-with-no-checksum.md) |
| P33 | `cut_leaver` | 12201 | Leavers whose line died exited with 1 | [337](337-leaving-without-a-word.md) |
| P33 | `friends` | 12201 | Two of four were told to leave while the world held. After more faults, both gave up at 20 s and exited with 1 | [337](337-leaving-without-a-word.md) |
| P16 | `dead_contacts` | 12305 | Eight calls took over 40 rounds. With 12201, 24 did so after all four voters had rebooted | [370](370-the-fuzzer-was-easier-than-it-said.md), [1000](1000-stalls-that-the-checks-had-not-traced.md) |
| P16 | `starved` | 9707. It was kept with 11203 | Peers were short of processor time, and answers took up to 8.3 s | [392](392-calls-that-hang.md) |
| P29 | `seated_contacts` | 12202. It was kept with 12201 | Players that had quit held as `lasting_contacts_silent` | [992](992-players-that-quit-and-cannot-come-back.md) |
| P30 | `last_contact` | 12201 | So did two members with no seat | [861](861-members-that-asked-no-witness.md) |

The runs with seeds 11201 and 11202 used a check of P20 that excused a reader with no checksum after a trusted start. The check excuses that no longer, so `moved_bare` breaks P20.

## The ordeal's runs from `e77f335b` to `afa96179`

`python3 audit/ordeal --seed 70101` ran 75 of its trials at `e77f335b`, with the later changes for starved peers merged in. **65 were kept,** and none was void. They made 221,261 events under 1,072 faults, and every planted fault that fitted a record was caught.
It was a development build, with up to three trials on each core of a busy machine, so the run says little about lateness. `starved`, `skyreach`, `far_skyreach` and `stragglers` were left out. At `3682873f`, `starved` broke P16.

| [Promise](../audit/ordeal/PROMISES.md) | Trial | What happened | Journal |
|---|---|---|---|
| P16 | `old_nine`, `two_faced` | 46 calls took too long. Each trial was kept in a later run on a quieter machine | [392](392-calls-that-hang.md) |
| P16 | `dead_contacts` | 81 calls took over 40 rounds | [370](370-the-fuzzer-was-easier-than-it-said.md), [1000](1000-stalls-that-the-checks-had-not-traced.md) |
| P17 | `lost_recovery` | After a recovery and a power cut, 600 tries ended as unknown at once | Probably [2520](2520-a-refusal-after-a-repair.md) |
| P20 | `moved_bare` | After a start with `--trust-folder`, readers with no checksum got `checksum_needed` | [802](802-a-snapshot-with-no-checksum.md) |
| P29 | `power_cuts` | Four rebooted seats of five waited for the fifth | [361](361-two-old-disks-outvote-a-seat-that-remembers.md) |
| P30 | `last_contact` | A member held as `lasting_contacts_silent` after a reboot | [861](861-members-that-asked-no-witness.md) |
| P33 | `cut_leaver`, `lost_leaves` | Leavers whose line died exited with 1 | [337](337-leaving-without-a-word.md) |

`sessions` broke P30 and P34 by a fault of the harness, since mended: it started an emptied peer with no contact.

With other seeds and on earlier commits, `lost_writes`, `lost_recovery`, `visitors_overruled` and `two_faced` have broken P16, `seated_contacts` P29, and `friends` P33.

P39 broke once, at `3ad5a69`: in `far_skyreach`, a seat on 1 Mbit/s gave 51% of its line, where half is allowed.

With rules as a module, seed 70501 ran 27 trials at `afa96179`, and 26 were kept. `dead_contacts` broke P16 again. Every state, outcome and piece of news matched [a model of the rules](4800-a-model-of-the-rules.md).
With seed 70401, `overruled_game` broke P67: in a quiet world, exporters were not told within 30 s that a recovery had given up their news. With [a cure](5700-cursors-of-other-histories.md), that seed keeps every promise.

### The first audit's last runs

`audit/run target/release/murmuration --seed 9505` ran its 24 trials at `3ad5a69`, eight at once on 8 cores, which that saturated. **19 were kept,** and all 39 checks caught their planted lies.
They made 340,522 calls, 134,234 events and 3,636,965 deliveries. No order differed, and no event was repeated or skipped.

| Trials | What happened |
|---|---|
| `copies` | Its games resume with no checksum, so after `--trust-folder` they got nothing more ([802](802-a-snapshot-with-no-checksum.md)). It did the same at `c51f228`, where a copy of the trial with checksums was kept |
| `thirds`, `draws`, `crowd`, `stampede` | Deliveries were late, or healthy peers refused calls or gave no answer. That fits [1030](1030-a-busy-peer-that-answered-nobody.md), which was fixed later, but they have not been run since. Each was kept with fewer trials beside it |
| `draws` | It also raised a false alarm. It expects eight seats after a handover, but three members had just been evicted, and a vacated seat is never refilled |

Four trials were run again with that seed at `5dd69236`. `copies`, `owner` and `retention` were kept. A game now gives its whole place once a bare position is refused, which is allowed only after a recovery or a trusted start.
**`overruled` is broken,** and was kept at `427adc4f`. The host that made the recovery and was then killed answers retries and look-ups as unknown, [for ten minutes](../docs/events.md#retrying-safely). No answer is wrong.

`blackouts` is a mild test of torn writes, since few logs have an unsynced record to tear.

## The ordeal's runs from `51aced28` to `bf747f07`

`python3 audit/ordeal --seed 681205` ran 102 of its 115 trials at `51aced28`, all but those that need many or quiet cores. **84 were kept.** They made 349,412 events under 2,236 faults.
It was a development build, with three trials for each core of a busy machine, so the run says little about lateness.

| [Promise](../audit/ordeal/PROMISES.md) | Trial | What happened | Journal |
|---|---|---|---|
| P16 | `lost_writes` | Ten calls took over 40 rounds, just after two of three peers had restarted | Not traced |
| P17 | `lost_recovery` | After a recovery and a power cut, 686 tries ended as unknown at once | Probably [2520](2520-a-refusal-after-a-repair.md) |
| P20 | `moved_bare` | After a start with `--trust-folder`, readers with no checksum got `checksum_needed` | [802](802-a-snapshot-with-no-checksum.md) |
| P29 | `power_cuts` | Four rebooted seats of five waited for the fifth | [361](361-two-old-disks-outvote-a-seat-that-remembers.md) |
| P30 | `last_contact` | A member held as `lasting_contacts_silent` after a reboot | [861](861-members-that-asked-no-witness.md) |
| P33 | `cut_leaver` | Leavers whose line died exited with 1 | [337](337-leaving-without-a-word.md) |

Ten more were late or void while the run had only two cores, and two met false alarms of the checks, which are mended. [The journal](6801-the-new-features-under-faults.md) lists them.

At `5ffd70cc`, which has the terse log, eight trials of failing disks and power cuts were kept with seed 681230. So were `one_vote`, `hub_disks`, `haste`, `hasty_dozen` and three trials of leaps with seed 681233, and `drawn_hubs` with 681245. `leaping_members` broke P17 once there: a peer that had just been paused answered a retry as unknown while it refused the first call. The move had one turn.
At `bf747f07`, `hub_faults` was kept with seed 680801. `throng` and `wide_overload` have never been run to their ends, and `mute_hubs` only on daemons with planted bugs. `starved`, `skyreach`, `far_skyreach` and `stragglers` were left out.

Two promises were broken in earlier runs, and not in these. At `3ad5a69`, a seat on 1 Mbit/s gave 51% of its line in `far_skyreach`, where P39 allows half.
At `41acd9d8`, a daemon lost power as it caught up, and then told an exporter that was 131 positions behind its oldest snapshot of a gap. The API's reference admits that, and P67 does not.
