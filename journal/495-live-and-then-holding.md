# 495. A peer says `live` when a fault ends, and then holds

**Open.**

**How it showed.** Real, among 80 peers with rounds of 200 ms ([finding 11](../audit/findings.md)): 37 said `live` when a storm ended, 4 s into a stall. Sealing resumed 4 s later, and most then refused calls as `holding` for 6 s.

**Cause.** A peer says `live` for the first 30 rounds of a stall that has no visible cause, which there was 6 s. And a stall outlasts its cause: seats repeat their votes up to 2 s apart, for each step, and a large council tries a crew for 30 rounds.
A peer that has held then goes on holding until the rounds that were open are sealed. Five simulated peers show the first two. That run itself was not traced.

**What no design can do.** A peer cannot know that a fault has ended. Whatever the wait before it holds, a fault can end just short of that, with too little time left for a seal. Only the length of the hold can be cut.

**Tried, and failed.** Repeating votes every 0.4 s in small councils, in place of 2 s. Of 759 simulated worlds of up to eight peers, 6 had hung calls with it and without, 232 calls against 225.

**Test.** `known_issue_a_peer_that_is_live_when_a_stall_is_mended_may_yet_hold`, in the stories' `calls.rs`.
