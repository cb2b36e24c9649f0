# 123. Quitting among friends, and naming the voters

**The problem.** One of two could quit in two seconds ([105](105-seating-restarting-and-quitting.md#quitting)), and one of three took six to ten. The cure for two made the world's time
jump by up to 8 s, so a player could quit to make an auction's deadline pass. And whether anyone could play tonight depended on who had quit last.

## Quitting

| Option | |
|---|---|
| Go as soon as the rest have a quorum | Rejected on paper. It does nothing for two of three. For some seconds the world is one seat short, and the leaver must either keep its vote key or be of no help |
| **Jump the clock in any council of up to eight that bears no liar** | Kept. 105 feared a liar that hurries an accused member's rounds, and such a council assumes that there is none |

**Not cured: all but one of three or more, at the same moment.** With the jump they were gone in 1.7 s, and the story in which the last seat then loses its log failed.
Those still take 6 to 10 s. The ledger cannot tell that a second leave is a round behind the first, so the leaver, which hears who else is quitting, asks for the jump.

The ledger now counts world time itself, and a round that was jumped over takes none. So do the few rounds between the leave and its seal, so world time loses about a second and does not gain.

| Seconds until it is gone | Before | After |
|---|---|---|
| Real: one of 3 to 8, quitting in turn just after an event (21 quits each) | 6.2 to 9.5 | 1.4 to 1.7 |
| Simulated: from one of two to six of eight, at 8 moments in a term | | 1.7 to 1.8 |

The real runs were debug builds of `host` and `join` on loopback, on a machine with more work than cores, timed from SIGTERM to the exit, under the old spread and with the two changes below. The simulated ones are
`cargo test -p murmuration-core --test stories waiting -- --nocapture`. A member that only follows now goes once its leave is sealed.

**We expected the jump to be all that was needed,** and under the old spread one of three then took 3 to 15 s. A peer's last heartbeat before a lull still says *busy*, so its links take it for dead after 5 rounds,
while its next comes after 6. A leave is published 12 rounds after the last event, just when the leaver had nobody to push to, and each retry fell in the same hole.

We had peers stop saying *busy* two rounds early, and tick promptly for the empty rounds of a busy batch. With those two changes one case of the story in which two of three quit while the third loses its log failed:
the third took 3 s to fetch a checkpoint, and we did not find why. Under the new spread the stories of quitting pass without them, so both were taken out. **The moment in which links seem dead is not cured.**

## Naming the voters

Guests could simply have been asked to follow only, by their tickets. Then one changed or misconfigured guest could still hold up the host. So the list is in the world's settings, and the ledger
ignores an application with a vote key from anyone else. It cannot be changed later: that would take a new command from the owner, and was not built.
