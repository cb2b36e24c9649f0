# 127. A stranger's game

A developer who had not seen the project read only the README, the guides and the bindings' READMEs, and wrote Dikes: friends hold eight dikes against
a storm whose die they roll together. It has one program in Python and one in Node.js, which share a world, and uses tickets, wake-ups, presence, a showdown, snapshots and guesses.
Real processes on loopback then lived through invitations, quitting, `kill -9`, a next evening in another order, named voters, a recovery, and an update that some friends missed.

No two correct copies were seen to differ, a wrong one of three was told within 2 s, and each old program was told that it was too old within 5 s of its start. All the trouble was at the edges.

## What was changed

| What happened | Now |
|---|---|
| A host's first ticket names only the host. With the host off, a newcomer sat at `no_answer`, and the guide's cure was a command that cannot reach a peer inside a game | `use_ticket`, in every language, and the state's sentence suggests it. It refuses another world's ticket, which `roots --ticket` had not checked |
| The host, who alone voted, quit. Each guest then took 10 s to quit. So did a voter whose only friend had crashed 12 s before | Both take under 0.1 s |
| Voters without the host, as the guide suggested, gave an error about following. By then the directory had that world for good | It is refused in plain words, before the world is written |
| A peer that was leaving reported `joining`, "waiting for its place" | `states()` leaves that out |
| On a game's directory, `status` asked whether it was a peer's, and `doctor` found a problem | Both say that a peer inside a game has no API |
| No binding could be built with `next-version`, so a game could not rehearse an update | Each has the feature, and the guide has the commands |
| Node.js named options in `snake_case`, answered `events({ after: 5 })` with "missing field `after`", and an object as a payload with "Get TypedArray info failed". A bad setting was not named | Each says what is wrong, in the package's own spelling |
| `npm install` warned of an install script | The package is built by `npm pack` |
| A showdown's `values` is a `Map` in Node.js. Read as an object it is empty, which made a silent desync | The README has every shape, and Dikes is an example |

The guides lacked a peer's options, its own ID, the form of `voters`, the name of a host's owner key, how long joining and eviction take, and that quitting in the middle of a showdown counts as withholding.
They were wrong that `updated_voters` should be compared with `members`: where only the host votes, it was 1 of 3 when the world decided to move, and 0 just before it moved.

## Quitting a world that holds

| Option | |
|---|---|
| Every peer gives up as soon as it holds | Rejected on paper. After a cut of 3 s, one of two would stop the world until its return, where waiting lets it leave properly |
| Count the 10 s from the last round, whatever the state | Rejected on paper. A world that is just resuming has sealed nothing for long, and is about to |
| **A follower gives up once it holds. A voter counts from its last round only while it is outnumbered** | Kept. Nothing waits for a follower |

## What remains

- **With two players, the one that stays is right.** The correct copy quit first, was told that it differed, and loaded the wrong copy's state. The guide had said that neither is told.
  Nothing can show which of two is wrong, but both could be told that they differ while they still play. That is not built.
- Joining takes 3 to 7 s even on one machine, and quitting straight after it took 5.9 to 7.4 s.
- `status()` still says `joining` for the last moment of a leave. The cure is a cause of its own in the core.
- `murmuration status` and `doctor` cannot look into a running game.

`scripts/check bindings` ends by playing Dikes across the two languages.
