# The owner's restart, and certificates without a wall clock

*The restart is now called a recovery, and [97](97-recovery.md) replaces the first half of this entry.*

Neither was a matter of speed, so the options were weighed on paper and only the winners were built.

## Restart

**The problem.** A world that has lost over a quarter of its voters holds for ever. The owner must be
able to go on with the survivors, and no ballot cast before that may count afterwards.

| Option | Cost |
|---|---|
| An epoch number in every pulse, note and checkpoint | A field on the hottest frame, and a second kind of block for the log, catch-up and recovery |
| A new world, seeded with the old one's state | Every player needs a new world file, and positions start over |
| **The restart is a parcel, signed by the owner, that is the whole of the next round** | No change to the vote, the pulse or the log |

The last works because of the window. A dismissal takes effect 32 rounds after it is sealed, and
nobody votes more than 32 rounds past its head. So if the restart declares those rounds empty, the
old ballots and the old roster run out together, and an epoch has nothing left to do.

**Holes found on the way**, all but the first with a story in `crates/core/tests/stories/owner.rs`:

- Catch-up skips signatures, because a chain that many jurors vouch for covers them. A restart's chain
  comes from one survivor, who could so have forged events. That replay checks them.
- A restart that names a history which nobody serves would have lain in wait, and stopped every peer
  that later passed its round. Now a peer passes a restart on only after applying it, and of two
  restarts the later stands.
- The first story of fetching the longest history tested nothing: among seven peers one witness is
  believed, so the laggard had caught up by itself. It now has thirty.

## Expiry

**The problem.** Wall clocks are wrong by up to an hour and the core never reads one, but every peer
must agree on whether a join counts.

| Option | Flaw |
|---|---|
| Wall clocks, in the handshake only | A hostile member can still sponsor any number of expired keys, and each is a silent voter until evicted |
| Expiry as a round number | The owner is offline and does not know the round |
| The median of members' published clocks | More traffic, and one more thing for cheaters to push on |
| **A date in the ledger that moves with the rounds and jumps to what the owner signs** | Late after the world was stopped; trusts the owner's clock |

Closing links at the moment of expiry would have been a trap: after a jump of the date most members
can expire in one round, and the world needs their votes for 32 more. Links therefore go by the date
of the milestone before last. A story expires three of five members at once.
