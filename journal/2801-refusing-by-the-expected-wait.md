# 2801. Refusing calls by the expected wait did not stop them hanging

**Open.** An independent model that tested the deadline found hung calls in `heal-minority` at 400 peers, and in [a login wave whose rate rises](../scenarios/known/wave-on-thin-lines.toml). They also hang [after most voters of a small world reboot](1000-stalls-that-the-checks-had-not-traced.md).

**Cause.** A stamped call cannot be answered until its peer has applied its round. It may be stamped until it is 20 rounds old, which assumes that the seal takes under 20. We printed each simulated peer's oldest call in every round, and read a sample.

| Case | What we saw |
|---|---|
| `heal-minority`, seed 1 | One round in six is contested. After the cut, heads stay 25 to 33 rounds behind the clock for seconds, and keep moving, so peers stay `live`. One peer was a further 12 to 25 behind its neighbours |
| The wave, seed 2 | The world is well, with one round of 379 contested. The one peer that we traced went from level to 28 rounds behind its neighbours in 3.6 s. Its first hung call was made before any lag showed. Why it fell behind was not traced |
| Three of five seats reboot | They wait 2.5 s before they vote, and the open rounds are then contested, one after another. The world stopped for 6.2 s, and the other two took calls for the first 3 |

**Tried.** [The patch](2801-refusing-by-the-expected-wait.patch) has a peer estimate its wait, as the age of its next round plus twice its lag behind its neighbours. A call expires once its age and that wait make 34 rounds, and if the wait alone nearly does, calls are refused at once. So they are in a stalled small council that has no quorum without seats that sit out.

| Hung calls, one run each | Before | With the patch |
|---|---|---|
| Simulated: `heal-minority`, 400 peers, seed 1 | 23 | 1,831 |
| Simulated: the wave, seed 2 | 391 | 985 |
| The fuzzer's seeds 5771307, 1771437, 5600082, 700169 and 700241 | 584, 71, 21, 42, 24 | 340, 71, 8, 39, 24 |
| Five real daemons on loopback, of which three rebooted four times, with about 1,120 calls | 3, the slowest 4.08 s | 0, the slowest 3.92 s |

The large runs vary a hundredfold with any change, so they do not show harm, but they do show that this is no cure. The three real calls were made no later than the kill, when no rule could have refused them. The patch refused 300 real calls as `busy`, where none had been. In neither run was a refused event delivered.

**Not taken.** It refuses many calls that would be answered in time, and misses those that are stamped before the first sign.

**Left to try.** Shorten the seal itself: find why rounds are contested on full lines after a cut, and why one peer of a wave falls behind. After a reboot, the contested rounds might take their later attempts together.

**Tests.** `known_issue_calls_hang_while_a_small_world_waits_for_rebooted_seats` and `known_issue_a_peer_that_is_losing_ground_takes_calls_that_hang`, in the stories' `calls.rs`. Four and five calls hang there, for up to 62 and 46 rounds, and each test allows only a little more. The two large cases are long searches in the lab's `deadline.rs`.
They allow 30 and 450 hung calls and no miss, where they have 23 and 391. `heal-minority` also has three relapses, and its last peer is live after 16.1 s.

What is still open has the expected failures `known_issue_long_search_a_world_of_400_on_full_lines_is_slow_to_recover_from_a_cut` and `known_issue_long_search_calls_hang_in_a_login_wave_whose_rate_rises`.
