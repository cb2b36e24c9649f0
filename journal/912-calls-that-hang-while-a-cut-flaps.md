# 912. Calls hung on the large side of a flapping cut

**Open.** No answer was wrong, and every such call was accepted in the end.

**How it showed.** `murmuration-lab suite --seed 77 --max-peers 400 scenarios/partitions.toml` had 25 hung calls among 185,282 at healthy peers, at `b5b0f19`. At `7dbe54a` the same seed has none, by chance: nothing in between was meant to cure it.

All 25 were made at two peers, within 0.6 s of the first heal of the fault `flapping`. That cuts 35% of the peers off for every other second. They were accepted after 4.0 to 4.6 s.

| Time (s) | What happened |
|---|---|
| 113 to 114 | The first cut. The head goes from round 1125 to 1126 |
| 113.9 to 114.4 | The calls are made. About half of all calls of that time are delivered in rounds 1139 to 1145 |
| 115 to 116 | The second cut. The head reaches 1139, and stays there until after 117 |
| About 115.8 | The calls are stamped for round 1158, the oldest of them just before it would expire |
| 117 to 118 | The third cut |
| 118.5 | Round 1158 is sealed, and they are accepted |

**Cause.** A call may be stamped until it is 20 rounds old, which leaves 20 for the seal. After that it cannot be refused, since its parcel may still count. Here the seal took about 27.
The record does not show why those two peers had not had the calls sealed sooner. A parcel that went to hubs behind the cut would explain it, as in [541](541-hubs-and-standbys-at-once.md).

**No cure was tried.** A peer cannot know that the next cut is coming. An earlier expiry would refuse more calls, and a slightly longer stall would hang them all the same.

**Smaller cases.** 88 simulated runs of 20 to 140 peers, with flapping cuts of random peers or of the hubs, had no hung call.
One of them failed otherwise: with hubs and standbys cut off for every other second, 80 peers stopped for 4.5 s, where 4 are allowed.
[`flapping-hubs`](../scenarios/known/flapping-hubs.toml) repeats that: 2 of 12 seeds stop for 7.1 and 7.4 s.

**Why the seconds between the cuts seal nothing.** One round is contested, and each later attempt at it takes most of a second, so the next cut catches it. This is seed 1, from every seat's votes (`sim --watch`).
The hubs and standbys are 34 of the 80 seats, and are cut off from each even second to the next odd one.

| Time (s) | Round 111 |
|---|---|
| 6.1 | The cut finds the seats divided. 38 are locked on one set, and most of the others are still at round 104 |
| 7 to 8 | In attempts 1 and 2, up to 38 of those others prevote a second set. Neither has a quorum, so attempt 2 waits for its timeout |
| 8.1 | Its certificate of timeouts reaches only the small side |
| 9.1 to 9.6 | The large side enters attempt 3, and waits for a suggestion |
| 10.1 to 10.9 | It prevotes the locked set, but is cut off again |
| 11.4 | All 80 have prevoted that set, but the attempt has timed out meanwhile. All enter attempt 4, with no certificate of attempt 3's prevotes |
| 11.9 | They prevote, after the suggesters' pause. The certificate reaches only the small side, at 12.1 |
| 13.5 | The last cut is over. The large side precommits, and 31 rounds are sealed at once |

The pause and the timeouts grow with each attempt, so that they outlast any delay. Why the second set was chosen over the locked one in attempt 2 was not traced. Shorter waits would cost attempts on slow lines.

**That stop is gone.** At `2d3fcfe5`, seeds 1 to 39 all pass. The two rival sets look like the refused draft of [1421](1421-after-a-third-is-lost.md), but we did not find out which change did it.

**Test.** `known_issue_a_call_that_is_stamped_again_just_before_a_short_stall…` in [`stories/calls.rs`](../crates/core/tests/stories/calls.rs). It stages the lost parcels and the stall among four peers, and has no flapping cut.
`a_world_goes_on_while_its_hubs_are_cut_off…` in the lab's [`deadline.rs`](../crates/lab/tests/deadline.rs) guards against the stop.
