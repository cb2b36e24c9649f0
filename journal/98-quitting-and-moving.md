# Quitting together, and coming back somewhere else

All figures are from the stories' village (`crates/core/tests/stories/reopening.rs`): simulated, 20 ms each
way, no loss, 100 ms rounds, one seed. Each rule was switched off in turn in a scratch copy, to see what
noticed. The small cases also run on real processes, in `crates/cli/tests/daemon/reopening.rs`.

## Quitting

**Two problems.** When everyone quit at once, all but one were taken off the roster, and nobody could tell
which. And of four members one crashed and two left politely, which left the last with a dead partner and no
quorum. Each leave was harmless alone.

A rule in the ledger, that leaves take effect only if a quorum remains, cannot see who is dead, and would
split those who quit together at the end of a term. So the leaver decides. It sets a bit in its heartbeats
and listens for 12 rounds, in which every running neighbour is heard. Safety does not depend on its choice.

| Four members | It does | Rounds until gone, over 8 moments in a term | Without the rule |
|---|---|---|---|
| One quits | Leaves | 67 to 95 | |
| All quit | Keeps its seat | 13 | Not any three can reopen |
| Two quit, one has just crashed | Has the dead one evicted, then leaves | 130 to 158 | The last is stranded |

The price: every leave from a small world takes 12 rounds longer, and three friends who quit together now
need all three to reopen, since a world of three that bears a rollback has a grown quorum of three.

Above 48 members a peer sees only a sample. If 99 of 100 quit, most would see nobody staying, keep their
seats, and strand the one who plays on. So there everyone simply leaves, and the last stays.

## Moving

Rumoured addresses applied only to links, and came only from a link's own links. Votes go to collectors,
which are mostly not links. Now a rumour redirects any dial, a peer that holds gives its address to whoever
answers it, and hearsay is passed on.

Everyone loses power and comes back at a new address, with one contact. Seconds until all are live:

| Peers | Nobody moved | All moved | Hearsay not passed on | Rumours for links only |
|---|---|---|---|---|
| 6 | 5 | 7 | | |
| 48 | 5 | 8 | | |
| 100 | 9 | 18 | 17.5 | 17.5 |
| 200 | 7 | 16 | 30 | 31 |
| 250 | | 20.5 | 34 | not within 120 |

I expected the story of 100 peers to need both changes. It needs neither, so no story in CI guards them:
one of 250 peers takes minutes.

Rumours are not signed. A liar can make a dial fail, but not for good, since the listed address keeps every
other turn and a peer's own word beats hearsay. Nothing above 250 peers was run.
