# 437. Strangers that claim to have history

**How it showed.** In simulation, a member that had been away for 10 s was still replaying a minute after it returned. A hundred new keys a second told it that they were ahead, near and on fast lines, and served nothing.
It was first seen with 200 such keys added to the hostile member's test. It was not tried with real peers, where each key costs a handshake.

**The cause.** A peer asks the 16 links that seem best, whoever they are. It drops a server that fails, but keys cost nothing, and a stranger takes the oldest stranger's place.
A fixed set of 120 silent keys that claimed no short round trip cost only 5 s.

**The fix.** Links are asked in the order of voters, followers and strangers, by the peer's own roster. Within each, the best line is still first. A server that fails or lacks the rounds gives up its place, as before.

Our first cure only put strangers last, and 1,200 made-up followers then did the same harm. It also changed who is asked where a hole ends, which is only ever the first 16, so old members could have hidden a newer one that knew.
Only the order of downloads changes now.

**Tests.** `guests::strangers_that_claim_to_have_history_cannot_keep…` and `ghosts::made_up_followers_that_claim_to_have_history_cannot_keep…`.

**Cost.** A peer that was long away may fetch from slow old members rather than fast new ones.

[481](481-strangers-that-stall-a-replay.md) has what strangers could still do after this.
