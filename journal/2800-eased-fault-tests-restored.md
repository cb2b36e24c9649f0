# 2800. Eased fault tests, restored

**Who found it.** An independent model that read every change to a fault test since `97098353`.

**Cause.** Tests lost seeds, peers or limits when their bugs seemed cured, or when they failed on busy machines.

**Fix.** The old form is back where the table says so, and no passing test was removed. What fails is an expected failure. Runs that do not fit the gate are in `scripts/check long_searches`. Its first run found [3060](3060-too-few-watchers-among-starved-hubs.md). Results are simulated unless they name the daemon.

**Still eased.** Another model read the restored tests against their old forms, and ran none. These demand less than they did:

| Test | What it still allows |
|---|---|
| Skyreach's `churn` | Its bots rest after 3 s of refusals |
| The bindings' showdowns | A second commitment, at the old moment of the kill. The strict test kills later |
| Modelled clients | A hub's clients cost it nothing. The published runs also had the shorter silence |
| The first audit's games | Any `checksum_needed` once any peer of the world has begun a recovery or a trusted start, even at a position that must be served. Snapshots are then stored by place |
| The ordeal's readers | A third of their places are given whole, and so is one that was refused |
| `doors-open` | Its own limits are on `live_p99`. The old limit is only an expected failure |
| The slow join | Seed 135 may refuse 3% of first tries |
| `layers.rs` | A cycle between a module and its own files, in the lab and in seven listed modules |

The mark of a ticket and one story of 902 once passed in their old forms, which now fail. The restored seeds of `flapping-hubs`, of the starved hubs and of the member behind run only in the long searches, so the gate would miss those faults as before.
Two tests pass because the model changed, and not the peer: the five seats, and the newcomer with no relay.

| Test | Verdict |
|---|---|
| `followers_cannot_make_restarted_voters…`, `noisy-timers`, `laggard-asks`, `two-losses` | The finder saw their old limits in the diffs. They were left alone |
| Hubs with a tenth of a core | Seeds 2 to 8 are a long search |
| `heal-split` | Bounded. Publishing must resume within 7,500 ms, and takes 6,225. An earlier build took 7,015 |
| Twenty friends behind a slow relay | Restored, and **fails**: seed 1 of 0 to 5 is stuck. The expected failure admits only `Stuck`, on two of those six at most. If none is stuck, it searches on |
| `flapping-hubs` | Restored. Seeds 7 to 39 are a long search |
| Hubs with a fortieth of a core | Restored. Seeds 2 to 19 are a long search |
| A member behind where votes fill the lines | Restored. Seeds 100 to 999 are a long search, and may have no miss |
| The slow join | Seeds 138 and 2 may again fail only by the join, which takes 7.0 s and is bounded at 9. Both are judged, where the first failure used to end the loop. Seed 135 refuses 2.4% of first tries, and is an expected failure of its own, with a floor of 97%. That is **still untraced** |
| `five_seats_go_on_when_two_have_skipped…` | Kept, since the model's disk now keeps what a real log does. `known_issue_seats_that_are_given_a_young_checkpoint_hold_the_world` has the fault |
| `a_newcomer_joins_through_contacts_that_had_no_relay` | Kept. Its seeds are the same, and the model passes contacts on as real tickets now do |
| The two stories of [902](902-events-before-the-trusted-hello.md) | The old assertion is back beside the new one, and **fails in both**, where one used to pass. They are expected failures. The guest is still warned, as the newer forms show |
| Empty rounds past a recovery | `known_issue_a_peer_that_sealed_only_empty_rounds_past_a_recovery_stops` was already back |
| The mark of a ticket | The form in which nobody confirms it is back, and **fails**. The expected failure admits only a newcomer that waits with no event |
| Players that have quit | Judged at once again, when both wait. The form that allows 45 s more is a second test |
| `lan`, and the patient flood with no other load | Kept. They match `97098353`, and the default machines have expected failures |
| The patient flood's seeds | All eight of a batch are checked for violations before a slow one is reported |
| `doors-open` | The p99 of all calls is held to 1,000 ms again, and **fails**, with 1,116 among 30 peers. That is an expected failure, bounded at 1,600, and the full size is a long search. The scenario's own limits stay |
| The daemon's `publish_all` | Restored. Any 503 fails the test, which [pauses once caused](1700-real-tests-under-pauses.md) |
| The owner's order | Restored to one try, in the two tests that were eased |
| Skyreach's `churn` | **Not restored.** With no bot resting, one real run of three failed on crowded cores, after 124 s. That fits the 120 s for large events, but its message was not kept. A test that fails by chance cannot be an expected failure, so the bots still rest, and [the fault](1901-large-events-at-a-starved-peer.md) keeps its own |
| The bindings' showdowns | **Partly restored.** The old assertion is back, in a second test that kills the daemon once it has seen its commitment. With the old timing it would fail by chance, since a second commitment is [documented](1600-a-second-commitment.md). That has no expected failure |
| Modelled clients | **Partly restored.** A gateway counts as live for 2 s again. The runs of 90,000 **were not repeated.** A hub's clients still cost it nothing, since shipped clients leave hubs, and the other members are charged for them |
| The swarm's router | Kept, as a repair of the harness |
| `layers.rs` | **Partly restored.** The old rule finds cycles in seven modules of the protocol besides `peer`. They are listed, and any other fails |
| The first audit's games | **Partly restored.** They resume by bare position again. `checksum_needed` is counted as a known issue after a recovery or a trusted start, and is a breach otherwise. `copies` shows it, on real daemons |
| The ordeal's readers | **Partly restored.** Only a place that was refused is given whole, and a third of the others |
| P18 | Its words are as they were. Its check never changed, and lets the rest of a batch be unknown, which those words do not |
| P37 | Kept. Clients have no join |

What is still open has the expected failures `known_issue_the_mark_of_a_ticket_lets_a_newcomer_in_when_nobody_confirms_it`, `known_issue_the_first_calls_of_a_login_wave_take_over_a_second` and `known_issue_a_newcomer_whose_join_is_slow_also_refuses_its_first_calls`.
