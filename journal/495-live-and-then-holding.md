# 495. A peer says `live` when a fault ends, and then holds

**How it showed.** Real, among 80 peers with rounds of 200 ms ([finding 11](1102-the-audits-runs.md)): 37 said `live` when a storm ended, 4 s into a stall. Sealing resumed 4 s later, and most then refused calls as `holding` for 6 s.

**Cause.** A peer says `live` for the first 30 rounds of a stall that has no visible cause, which there was 6 s. And a stall outlasts its cause: seats repeat their votes up to 2 s apart, for each step, and a large council tries a crew for 30 rounds.
A peer that has held then goes on holding until the rounds that were open are sealed. Five simulated peers show the first two. That run itself was not traced.

**What no design can do.** A peer cannot know that a fault has ended. Whatever the wait before it holds, a fault can end just short of that, with too little time left for a seal. Only the length of the hold can be cut.

**Tried, and failed.** Repeating votes every 0.4 s in small councils, in place of 2 s. Of 759 simulated worlds of up to eight peers, 6 had hung calls with it and without, 232 calls against 225.

Repeating them sooner at a peer that was only behind filled its downlink: 2 of 35 seeds of `short-pause` then had misses.

**Fix.** While a peer is live, is level with its neighbours and has room on its line, the pause between repeats of the next round's votes does not grow. So a stall that short ends a few round trips after its cause.
And since a fault can always end too late for that, the status no longer says `publishing` in a stall: after 15 rounds with no seal, or while the next round is 30 rounds old, its cause is `delayed`.
The run of 80 real peers was not repeated.

**Cost.** More repeats of one round's votes in the first 30 rounds of a stall, and they reach other collectors sooner. One more cause, in every binding. A game that follows the states may see it just before `holding`.

**Tests.** `a_peer_that_is_live_when_a_stall_is_mended_does_not_go_on_to_hold` and `a_live_peer_says_that_it_is_delayed_during_a_stall`, in the stories' `calls.rs`.
