# A recovery from any former member's folder

This replaces the first half of [51](51-owner.md). A recovery is still one parcel that takes the place of
a round, followed by empty rounds.

**The problem.** Three friends quit politely in turn. Only the last one out is on the roster, so without
that folder the owner's command ended in "no member answered". A recovery could only *remove* members,
and the council made that worse: a leaver erases its vote key, a seat with a fresh log counts only if all
seats sign, and a follower has no key at all. Each is a survivor that could be kept and could not vote.

The options were weighed on paper, and only the last was built.

| Option | Flaw |
|---|---|
| Found the world anew with one member, and let the rest join | Thousands dial one peer, and whoever joins first owns the council |
| Keep everyone, seat one peer, and evict those who do not answer | For ten seconds most links lead to the dead, so survivors would be evicted too |
| **Name the survivors, and put one peer's application in the same parcel** | The application takes room: 3,200 slots can be named, where 8,000 could |

The application gives that peer a place, its present vote key, and the nonce from which its fence
follows, all by rules that joins already had. A survivor that lacks its key or its log says so at the roll
call, is dismissed, and joins again like anyone else.

**Countersigning.** The owner used to sign the parcel, so a copy of a recovery that was never used could
later stop any peer that was shown it. Now the owner signs the terms, and the one peer that they name signs
the parcel, in the act of applying it. The second signature was needed for the application anyway.

**What the council let us delete.** The owner used to choose the "longest history" on a member's word, and
peers kept a pending recovery for 30 s while they fetched it. Rounds now have proofs, so the calling peer
just catches up, and the recovery names its own head. A lie about history now costs a wait of 5 s. The roll
call lost its own retry loop to `Poll`.

**Former members.** Two who have both left are on nobody's roster, and the last one out has only itself on
its own. So the roster of a small world remembers the last eight who went. With that switched off, two
stories fail: leavers do not hear of each other's recovery, and cannot serve as a meeting point.

That list also brought the one bug that a test caught. Its order came from the list of departures, which a
running peer kept in the order of dismissal, and a restarted one sorted. The order had never mattered.
Now the two ledgers hashed differently, which would have stopped the peer. The search in
`council/tests/handover.rs`, which runs a restarted ledger beside a running one, found it at once.

**Saying who is needed.** A bit in the heartbeat would tell a peer only of its links. The roll call's answer
has the seat's memory instead, and the count comes from `Thresholds::is_quorum` itself, so it cannot drift
from the rule. A story brings back one seat fewer than was asked for, sees the world hold, and adds the last.

**Left open.** A peer that sealed only *empty* rounds past the recovery still stops as diverged, though it
lost nothing. Its log only grows, and it would go on serving those rounds, with valid proofs, to others.
