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

## Recoveries in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### Recovering a world

A world whose council has lost its quorum holds rather than risk a split. It resumes by itself when
enough seats return, and `murmuration status` at a peer that holds names them. The count allows for seats that have restarted, or have lost their logs or their vote keys. It comes
from a *roll call*, which a peer with up to 48 members makes by itself. In a larger world,
`murmuration doctor` asks for one. So first wait, or bring those seats back. If they never will:

```sh
murmuration world recover --world world --data peer
```

That calls the roll, says up to which position the events are kept and who is left out, and asks before it goes ahead. Any later event can be lost, and so can a later ban or change of the settings, which you must then repeat.

Run it beside a running peer that you trust. **The folder of any former member will do**, even one
that left politely, lost its vote key, or fetched its log afresh. A follow-only peer must be started
once without `--follow-only`. In a world that names its voters, a guest will do too. It votes until the named voters can go on alone, and then leaves and joins again as a guest, refusing calls meanwhile. A banned or expired peer refuses a recovery. The peer asks every member, the last few who left, its contacts and any stranger that has called it, which takes 2 s
and 10 ms for each that is silent. It fetches the longest history that anyone can prove, for up to 45 s, and goes on
from there with a seat of its own. The others that answered keep their places, or join again by
themselves if they have lost a log or a key. Positions carry on without a hole, and games see nothing
but the end of the pause. `--yes` skips the question.

An old folder knows nobody who joined after it last ran. In a world of up to 48 such survivors keep calling the last eight who left, at their last addresses.
So if the folder has moved or was away for long, first start it with a ticket from a survivor.

**A recovery gives up nothing that a peer within reach has,** if either knows the other's address. The peer calls the roll once more when it is given the recovery. It refuses with `not_holding`,
even under `--yes`, in these cases:

| The refusal says | What to do |
|---|---|
| This peer is not holding where the roll call found it | Look at its status, since the world may be running again |
| A peer answers and has a longer history | Try again once this peer has fetched that history, or recover at that peer |
| A member that was missing is heard now | Call the roll again |

A claim needs no proof, so a liar can cause the last two. `--ignore KEY,KEY` treats those peers as gone, and gives up whatever only they have.
To undo an earlier recovery, stop or name each peer that runs in its history.

A peer may hold rounds whose proofs are true, but which its witnesses are not there to confirm. If no peer has disputed them after 35 s,
the roll includes them, and your signature confirms them in the witnesses' place.

**A recovery can lose accepted events,** which nothing else does within the assumptions. Make sure that the missing are gone, and not merely
out of your reach: a recovery on the small side of a cut makes a second world, and when the cut heals
the owner's wins and the large side stops as `diverged`. Until it hears, it goes on accepting events. The recovered
side calls up to 32 of the dismissed at their last addresses, one a second at first and ever more seldom,
and the first that hears tells the rest. A live world also calls a lasting contact that is off its roster about every 300 rounds.
If neither side has a present address of the other, nobody tells it.

A peer stops like that if it has sealed any round after the recovery's, even an empty one.
One call brings it back. A daemon does that by itself if those rounds hold no event, ban or change of the settings, and no reader can have had a wake-up in them.
Its streams then end once, and the time in its status may go back. If a ban or a change of the settings is all that keeps it from that, its log names each one, and you must repeat it.

A signed recovery is void until the peer that it names countersigns it, which that peer does only while
it holds at the very round that is named. So one that was signed and abandoned is of no use to a liar.
One that took effect cannot be taken back, only followed by a later one.

**Then look at your lasting contacts.** If the recovery left out most of them, start them again. Once most of them say that they have nothing from after the recovery, they and all others
follow the peer that you recovered. If they are gone for good, list others. Until then, a peer that says `lasting_contacts_silent` needs a ticket from the recovered peer: `murmuration roots --data DIR --ticket TICKET`.

Survivors beyond the first 3,200 places of the roster are dismissed too, and join again by themselves.

### Histories

A world begins in history 0. Each recovery begins another, which shares the rounds up to its *branch* with the one before, and is
named by a number that grows with the recovery's date: its milliseconds times 2,048 plus a hash, or more if an earlier one was dated ahead. The history of the latest recovery stands, and whatever lies off it is *given up*.
So a position can mean two events, and a position with its history means one.

Every heartbeat names the latest history that its sender knows of. A peer logs each recovery that it hears of, keeps it for good, and moves
only along the history that stands. A peer that has been away asks its neighbours, or waits 20 rounds for its contacts, before it replays.
If it hears only a liar for that long, it can be fed rounds that were given up, since their proofs are true. It is told as soon as it hears anyone else.

### When events are given up

A stream that has had a given-up event ends with an error that names the last position that `stands`. So does any later attempt to resume from
such a place, at any peer that has heard of the recovery. Then:

1. Stop the peer and repair its folder. That drops the end of its log and the snapshots of that, and keeps the rest. It changes nothing in a folder that needs no repair, and a crash in the middle is finished at the next start.
2. Start the peer again. It joins by itself. If none of its log stands, it joins as a newcomer through its earlier contacts and the members that it last knew. Give it a ticket or a contact if most of those have gone, or if addresses have changed.
3. Take the game back to a state from no later than `stands`, or to whatever `snapshot()` now returns, and read on from there.

| | The stream ends with | Repair |
|---|---|---|
| Rust | `Stopped::GivenUp` | `murmuration::repair(dir)` |
| HTTP | A `given_up` gap, and then 409 | `murmuration repair --data DIR` |
| Python, Node.js | `GivenUp` | `repair(dir)` |
| C# | `GivenUpException` | `Peer.Repair(dir)` |
| C | `MURMURATION_CODE_GIVEN_UP` | `murmuration_repair` |

A player whose ban was given up hears of that when it starts, and then needs a repair like any other.

The peer's status has the same position as `stands_through`. A receipt for a later position is void too, so publish those events again if they still matter.
A refusal holds in every history. A lookup speaks only of the history that the peer is in, and a peer that knows itself overruled answers `unknown` for all that does not stand.
Wake-ups and showdown results that came after the item at `stands` are void as well, even if no event was given up.

Only a reader that resumes with its whole place is sure to be told. If only a wake-up was given up, it must also stay at one peer that keeps its log.
