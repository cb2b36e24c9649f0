# 2750. Five stuck seeds

**Found by** a model that ran the fuzzer at `427adc4f`: five of 1,984 worlds were stuck with a quorum running. Each was traced at that commit. All runs here are simulated.
Every one of these worlds went on sealing, and left some peers out.

| Seed | At fault | Cause | Now |
|---|---|---|---|
| 5771382 | The peer | Five newcomers were restarted with each other as contacts, and at most the founder besides | [Fixed](330-witnesses-that-wait-for-each-other.md) |
| 4771668 | The peer | A newcomer took 160 s to join, as told below | Fixed in part |
| 5771644 | The peer | Twenty of 63 seats had a call refused in every five. A seat on 2 Mbit/s sets 620 kB/s aside for votes, and so admits only a trickle, although those that we watched sent under 30 kB/s in all | Open. It is [748](748-a-load-that-is-refused-needlessly.md), which has a test. The seed passes now, but the charge is the same |
| 5771500 | The simulator | A newcomer's only running contact was behind NAT, with no relay yet. A real ticket [then names more peers](1863-what-else-was-stuck.md). The simulator left those out, since it counted on a contact that lost power in the same instant | The model is mended |
| 5771537 | The simulator | Likewise, but the contact's relay had gone 4 s before, and the simulator counted on two peers that were leaving and had 2 s left | The model is mended |

**The last two pass because the model changed,** and the checker has no new excuse. A bare contact whose relay has gone still leads nowhere.

## A skip that was given up

After twelve recoveries, in a world whose logs keep 20 blocks, the newcomer held rounds 65 to 88 for its witnesses. It took 70 s to find that nobody in reach had the next, and began to skip.
Its witnesses then confirmed some of the held rounds. Any delivered round ended a skip, so it began the search for round 89 all over again.

**Fix.** A round ends a skip only if it is past the head from which that skip began.

**Safety.** The skip needs the same words as before: most witnesses must name the checkpoint, and lack the round after those that are held. It still waits while a held round may be confirmed.

**What is left.** The world is whole 96 s after its faults. Each stray round that turns up in some log starts the tries afresh, which is [the dripping server](707-what-cheaters-can-still-do.md) with no liar.

## 300 ms on each line

[108](108-no-hidden-server.md) left 2 seeds of 12 stuck in `slow-and-quiet` with that delay. Seeds 0 to 99 now all recover, and none is late. The old cause was not traced.

**Tests.** `newcomers_join_whose_contacts_lead_only_to_the_founder`, `a_newcomer_joins_that_starts_as_one_of_its_contacts_stops` and `other_worlds_that_were_once_stuck_recover`, in [`progress.rs`](../crates/lab/tests/cases/progress.rs).
The three seeds of the last had come to pass by chance before these changes, so their causes were shown at commit 427adc4f. `only_the_round_that_servers_lacked_ends_a_skip`, in [`sync/tests.rs`](../crates/core/src/sync/tests.rs), pins the cause of one.
