# 3061. A starved peer that went on taking calls

**Found by** the model that wrote `a_peer_that_cannot_keep_up_holds_no_other_back`. It is simulated: one peer of 70 has a hundredth of a core, at 2,000 events a second.

**How it showed.** That peer said `live` for 9 s after it had stopped keeping up. Of its 95 calls, 76 had no answer for 40 rounds. The checker counted 41 as hung, since it allows time for a fault.

**Cause.** A peer learns that it is behind from its neighbours' heartbeats. A starved one had a turn every 1.3 s, and read less in each than had come meanwhile. So the heartbeats that it read were seconds old, and said that it was level.
They even set its clock back. It saw the truth only once its socket had overflowed.

**Fix.** It also goes by its own timer. While every tick comes over 3 rounds late, it compares the time that passes with the rounds that it applies. Once it has lost 12 rounds in two or more such ticks, it says `catching_up` and refuses calls at once.
That ends with the first tick that is less late. It does not apply if most neighbours are short of time too, since a slow answer is then the only kind. One pause is one late tick, and does not count.

These are its calls with no answer for 40 rounds, on seeds 1, 2 and 3. No other peer had a hung call or a miss in any run.

| Share of a core | Before | After | Calls accepted in the end, before | After |
|---|---|---|---|---|
| 1% | 76, 60, 61 | 17, 26, 39 | 69 | 69 |
| 2% | 38, 27, 18 | 17, 28, 12 | 286 | 275 |
| 3% | 33, 8, 12 | 24, 6, 0 | 349 | 332 |
| 4% | 2, 0, 0 | 2, 0, 0 | 398 | 398 |

On seed 1 at 3%, the starved peer had 871 late deliveries, where it had none. That was not traced. All these runs had [a change to the clock](391-a-slow-timer.md#a-cure-that-was-taken-out) that has since been taken out.

We also let one of six real daemons run for 20 ms in every half second, once with each build. It refused the calls from 1.6 s on, where it had from 2.6 s, and three calls ended as unknown, where five had.
A refusal still waited up to 2.1 s for the daemon's turns. With only 2 ms it said `holding` in both builds, and answered after up to 10 and 15 s.

**Considered.** The age of the next open round is no sign, since the old heartbeats set that back with the clock. Nor is the average wait for a turn: when this rule first held it was 71 ms, as it is at hubs that cope.

**What is left.** Calls that it took before its second or third late turn still hang. Those that are stamped can be answered only from their rounds. The others cannot be refused, since a gap of a second between turns looks like a machine that was resumed with old memory.
A peer that has caught up may also take calls, and fall behind again. Its cause is `replaying` throughout, as a new one would break programs that match on causes.

**Cost.** A peer that would just have coped refuses some calls.

**Tests.** `a_peer_that_cannot_keep_up_says_so_after_a_few_turns_and_refuses_calls_at_once` and `known_issue_calls_hang_that_a_peer_takes_just_as_it_begins_to_starve`, in [`starvation.rs`](../crates/lab/tests/starvation.rs).

What is still open has an expected failure, `known_issue_a_peer_that_alone_is_starved_falls_behind`.
