# 2890. A recovery gave up the events of a survivor that had stopped calling it

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** The owner's peer went, a newcomer joined and published, and all who knew both went too. After 85 s the owner started its folder and recovered the world. That kept 1 of 11 accepted events, although the newcomer ran within reach. There were three cases:

1. The owner's peer was a follower, and had crashed.
2. It was one of ten voters, and had crashed.
3. All had quit politely, so that the newcomer was `live` by itself.

**Cause.** Only the newcomer has the other's address. [2700](2700-a-survivor-that-the-folder-never-knew.md) made it keep calling former members and up to nine voters, and only while its world holds. Its other knocks grow so rare that both roll calls fall into one pause.

**Fix.** While a world of up to 48 holds, each peer keeps calling every member and former member. That covers the first two cases.

**A wrong guess.** That an owner recovers only at a voter, and that a crashed follower is soon a former member. A world that holds evicts nobody.

**Cost.** While such a world holds, each peer sends one or two knocks of 56 bytes a second to every absent member.

**The third case.** A live peer asked one former member about once in 300 rounds, and its knocks grew rare as well. Now the first voter that is heard puts the roll call's question to each of the last eight who left, every 3 s.
A dial knocks for 2 s, and the usual pauses do not hold it back, so no gap reaches the 4.2 s of a recovery's two roll calls. The folder asks that stranger in turn, and joins its world or is refused the recovery.

| Other cure | Why not |
|---|---|
| Every member calls | Up to 48 times the packets, for the same news |
| Call every 10 s, and have a recovery wait that long after a start | A third of the packets, but each recovery at a fresh start would be slower |
| Call nobody while a lasting contact or the founder runs | The folder's file may be older than that list, and a founder's address may have changed |

**Its cost.** The calls never end while the world is small. This is what a lone host sent to eight former members on loopback, over 60 s, with IP and UDP headers:

| The former members | Before | After | Longest gap at one of them, before and after |
|---|---|---|---|
| Had answered this run, and left 30 s earlier | 665 B/s | 896 B/s | 5.9 s and 2.8 s |
| Have not answered since its restart | 14 B/s | 458 B/s | 21 s, with three never called, and 2.8 s |

So a player who has left gets 56 to 112 B/s, or 5 to 10 MB a day, until eight more have left. Paths through relays add to that, and were not measured.
The library's driver makes these calls, so the simulator does not show them.

**On real daemons.** The finder's script ran with waits of 20, 45 and 85 s. The first two cases kept 11 of 11 events in all six runs. The third kept 1 of 11 in two runs of three before its fix.
With it, in six runs of six the folder joined the live world with all 11, and the recovery was refused.

**What is left.** The limits of [2700](2700-a-survivor-that-the-folder-never-knew.md). Only one voter calls, so it must have this fix and a route to the folder.

**Tests.** `a_peer_that_holds_keeps_calling_a_crashed_follower_that_it_has_never_reached` and `a_live_peer_keeps_calling_a_former_member_that_it_has_never_reached`.
