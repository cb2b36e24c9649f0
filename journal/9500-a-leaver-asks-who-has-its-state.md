# 9500. A leaver asks who has its state

**Found by** independent models that tested the guards and [the first fix](8308-a-host-that-left-with-the-only-state.md).

**How it showed.** A host left with no word although only a server with no game stayed. And a host that was waiting for a friend's download forgot that friend when its line dropped for 4 s, and exited with 0.

**Causes.** A leaver knew only who had had a chunk in the last 3 s. That says nothing of who holds the state, and cannot tell a finished fetch from a dead line.

**Fix.** Those 3 s do not run while the taker's link is silent, for up to 10 s after its last chunk. A taker that pauses and goes on counts again.
The leaver also asks each member that stays for the outlines of the last three agreed snapshots (`sync/heirs.rs`). That is the request with which every download begins, so earlier releases answer it. If some deny and none has one, the leave ends with `OnlyHolder`.

| Rejected, unbuilt | Why |
|---|---|
| Wait for a silent taker for the whole minute | A friend that fetches a module and then crashes would cost its host a minute and a false alarm |
| Go by the ledger's reports | Only seats report, and a seat with no game repeats hashes that it does not hold |
| Push the state to a server | It takes a new message, and room on a disk whose operator has not asked for that |

**Tests.** `a_host_that_quits_with_the_only_state_says_so…`, `a_leaver_has_nothing_to_say…`, `a_taker_is_not_taken_to_have_finished…` and `a_leaver_remembers_a_taker…`.

**Cost.** A holder's leave begins one round trip later, or up to a second if nobody has the state and a member is slow to say so. A taker that crashes within 3 s of its last chunk delays it by up to 13 s. The last player to quit beside servers with no game now gets an error from `leave`, although it has left. A world that is too large for every member to be a link does not ask.

**A cure that was taken back.** A player that quits beside a server with every event is warned, although the next game can replay those. `1f5e026a` let such a log count as the state. An independent model that tested it found that the server may lack a patch's module, so that the last holder left with no word. The needless warning is the lesser fault.
