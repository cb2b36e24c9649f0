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

**What is left.** The third case, for which no cure has been tried. A live peer asks one former member about once in 300 rounds. To ask each of them every second would send packets for ever to players who have left. A recovery at a folder that has reached nobody could wait instead, if the pauses between such calls had a bound.

**Tests.** `a_peer_that_holds_keeps_calling_a_crashed_follower_that_it_has_never_reached`, and `known_issue_a_live_peer_calls_a_former_member_too_rarely_for_its_roll_call`.
