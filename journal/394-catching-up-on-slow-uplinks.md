# 394. On overloaded uplinks, catching up crawls

**How it shows.** Simulated: among four peers on overloaded uplinks of 0.5 Mbit/s, a newcomer takes 30 to 53 s to its first event, and that can outlast the load. `regressions/crowded-server` failed on 24 seeds of 100, and on 13 with
[381](381-a-swamped-downlink.md).

Rarely a member that fell behind is still replaying 40 s after the load has ended (`NoProgress`).

**Causes.** We traced one run of that kind.

- A crowded server that was silent for 2.1 s counted as failed for the rest of the try, and a try lasts while any server delivers. So the peer replayed from one server alone, also after the load had ended.
- A server gives most chunks to one peer. Another's pieces wait, and are thrown away after 20 s with what has come of them. This is unchanged, since that limit is what drops a server that drips.

**Fix.** When a piece takes longer than a server may be silent, the trusted servers that had failed get one piece each again. Strangers do not.

**Measured.** Simulated, seeds 0 to 1499 of that file. Runs with a join of over 30 s fell from 51 to 30, and runs that ended with a peer behind from 10 to 4 (253, 301, 946 and 966).
Before [550](550-a-founder-that-turns-liar.md) was fixed they were 46 and 6.

**The rest** went with the overload itself ([542](542-more-load-than-the-uplinks-carry.md)): servers now have room. On seeds 0 to 99 the slowest join takes 3.1 s, and no delivery is late.

**Tests.** `a_voter_that_was_once_silent_is_asked_again…` for the fix. For the rest, "a newcomer to overloaded lines may replay nothing until the load ends" and `no_member_still_replays…`, in the lab's `known/mod.rs`.
