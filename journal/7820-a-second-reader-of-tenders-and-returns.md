# 7820. A second reader of tenders, returns and gaps

A model that wrote none of them read the newest changes to the vote, to trust and to the disk. It looked for lost events, duplicates, two orders, false answers and worlds that get stuck. It found one hole, which is closed.

## The hole: a join that looked like a return

[A return](7501-a-return-needs-no-window.md) is safe if the round that seals this run's nonce also makes its entry. The code asked only whether the entry begins with the next round. That is true as well of a join that was sealed 31 rounds before, which an earlier run may have seen.
An honest sponsor drops the application of a peer that is listed, but a lying one can publish it in just that round. The search of restarts had the right condition, so it could not show that the peer had another.

In a story of four peers, the player was then live a window too soon. A duplicate would also take an old disk, and a world so slow that the earlier run had signed past a round which was still open. That was not staged.

The peer now also checks that it was off the roster before that round. Verifying the change in the block would not do, since a return of a listed peer is valid and has no effect. No run without such a sponsor changes.

## By running

All but the last row are stories in virtual time, in [`tenders.rs`](../crates/core/tests/stories/tenders.rs) and [`returns.rs`](../crates/core/tests/stories/returns.rs).

| Tried | Result |
|---|---|
| A lone voter's disk hangs with a tender placed, and then goes on or loses power | No vote, sum or certificate left it, and nobody delivered. The call's answer was true |
| The voter places all of a tender's later versions, from each of them on | One counted, and the guest's next call followed it |
| Keyed calls and look-ups under kills, power cuts, hanging disks, guests' old disks, one-way cuts and leaves, while a second voter may come and go | In 240 seeds no key came twice, no receipt or `never` was false, and every world went on |
| The same while the owner moves the vote between two peers, or names both | The same in 82 seeds |
| A sponsor makes a return of a newcomer's join | The newcomer got its seat and published |
| Real peers, whose layers of fetched history are cut at a random byte, as a crash during a refill would leave them | In eight trials a reader got all 384 events again, in order. This took 83 s and was not kept |

**Two planted bugs** show what these tests can see. A voter that signs its precommit before the sync fails the first story, and 2 of 12 random seeds.
A guest that gives a tender up after its first round fails the second story, and none of 18 random seeds. So the random search says little about versions that are placed late.

## By reading alone

- **Tenders.** A call goes back to the queue only after its last version's round, so it cannot be refused while one may count. The last version is within the window, so the fence covers it. A version keeps its first round's fraction, but `unpack` makes a publisher's timestamps rise.
  Only a failure of aggregators repeats a parcel, which would lower the round that the publisher waits for. No world gets from one voter to aggregators within a tender's eight rounds.
- **Returns.** A slot is reused only after every peer with a later round open knows of its end. Clients and replays name a parcel's author from the ledger just before its round, as members do.
  The ledger takes a return for any key, so a lying sponsor can have one in every round without leaving. An aggregator that lacks it drops that parcel's name from the others' reports, and its proposal then differs. It must be a whole path behind another for that. This costs time alone, and was not run.
- **Gaps.** A layer takes a stretch only if it has not got past the start of what was sought, and passes over rounds that it has. The first layer's format is unchanged, and earlier builds ignore the numbered folders. No folder that `82cbe12b` wrote was opened.
- **ABI 2.** A topic's share follows from the manifest and is stored in its snapshot. Only that topic's own events add steps. An election that waits for its turn sets an ordinary timer, so a restarted member finds it. The tree's new way down counts the same forks.
- **The thread for queries.** Only the handlers that publish or look up check or close a key, and all of them stay on the thread that reads calls.
