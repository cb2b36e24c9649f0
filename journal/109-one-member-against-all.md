# 109. One member against all

**The problem.** Two reviews by models found five ways in which one or two members, well within the bound, could crash or stop the rest. None touched the vote.
In each, a peer let another's input choose a size or a cost. The lab had missed them because its cheaters tell only the lies that we had thought of, and its signatures are fake.
Three had since been given a narrow cure, but no test of the attack. Two findings of [the audit](1102-the-audits-runs.md) were also open, and a stopped peer still said `live`.

## Causes and cures

Each test was run with its cure switched off, and failed as shown. The stories are in `crates/core/tests/stories/excess.rs`.

| Attack | General cause | Cure | Without it |
|---|---|---|---|
| A false list panics its asker | Frames of names were sized for honest names | They are sized for the longest. A release build drops an oversized datagram | The panic |
| Vote keys k and −k make collectors ban each other | A sum of true votes could fail its check | `aca9623`. A test now checks all 242 sums of five votes, and the lab has the cheat | 37% of calls are accepted (simulated, real signatures) |
| Suggested junk passes every limit | A suggester's word lifted the limits on parcels, even before the first vote | Nothing is fetched on it before that vote, nothing that its author could not publish, and one version of a name | Junk is sealed, or kept |
| One request for history takes 4 GB | A read was bounded by stretches of the file, and an empty event grows a hundredfold in memory | The bound is checked at each block and counts its note. Events are padded to 8 bytes | 32 large rounds are read for at most 4; 1,040 events fit a parcel |
| Void parcels defeat retention | A round with no events counted as empty, and so as free | Only a round with no parcels does | The log passes its bound |
| A process with no token holds every API connection | A connection had 120 s to send its headers | While the server is crowded it has 1 s to show the token | A call with the token times out after 90 s |
| A stopped peer says `live` | It repeated its last status | The state `stopped`, with the reason. A panic frees the directory before it is reported | `live`; `DirectoryInUse` |
| A restarted, holding peer answers *unknown* to a first call | The packages make up a key, and the peer cannot tell it from a retry | The caller can say that its key is new | *Unknown* |

The first cure of the false list (`83a9836`) refused lists that name suggestions. That left the size of a request to depend on what other code had filtered, so it is removed.
Padding was chosen over a limit on events in a parcel because every parcel that decodes is then bounded, with no further rule. It costs events under 8 bytes the difference.

## A hostile member in CI

`crates/core/tests/hostile` runs a real peer with valid keys, and edits any field of any of its frames through serde, so a new message is covered with no new code. It signs what it has edited.
Its 16 seeds take 13 s. It replaces the fuzz target `swarm` ([66](66-fuzzing.md)), whose edits were of bytes, and whose corpus aged with every change of the protocol.

Nine faults were planted in the core: overflows, unchecked indices and a missing bound. The first panic hides the rest, so the six that were found first were then taken out.

| Seeds | Planted | Found |
|---|---|---|
| The 16 of CI | All nine | Four, and every seed failed |
| `HOSTILE_SEEDS=7000..7064` | All nine | Five, two of them new |
| The 16 of CI | The other three | One |
| `HOSTILE_SEEDS=7100..7148` | The other three | The last two, each in one seed |

**What it misses.** With the false list's fault put back, none of 112 seeds failed. That takes many well-formed parts in a row, and it edits one frame at a time. Only the story covers it.

**Real signatures.** Fuzz seeds that end in 41 use BLS if they have at most 12 peers, and every other such seed with an adversary has a cancelling pair. Of six of those (2000041, and every 200th after it),
one was stuck without the cure and none with it. In the others the world recovered or had no quorum, so the lab's fixed test is the sharper one.

## Finding 7: a laggard starved its own replay

A peer that had the proofs of some 25 rounds and none of their parcels asked for those faster than its rate limit. Refused requests are charged too, so it stayed in debt,
and its one request for history, which would have brought all those rounds, was refused as well. History now has a limit of its own. The price is that one asker can have twice as much of an idle uplink.

Real processes, `audit/run BINARY --only copies --seed 103`, seven runs each, at a load average of 30 to 45 on 32 cores. These are the seconds after the second heal until no peer was 16 rounds behind another:

| One limit for both | 1.4 | 1.4 | 1.6 | 6.2 | 6.5 | 9.6 | 13.1 |
|---|---|---|---|---|---|---|---|
| **A limit each** | 0.7 | 0.8 | 0.9 | 1.0 | 1.1 | 1.1 | 1.7 |

All 14 kept the audit's promises, since a stall breaks one only if a peer has said `live` just before it. After the third heal the world still pauses for about 2 s, with either limit, as the evicted peer rejoins. That is not explained.

## Finding 5: one large event shut out the small ones

A calm peer had answered 429 to every call for 2 s. **The wrong guess** was that starvation had lowered its estimate of its uplink: that stayed at 16 MB/s in two runs, one of them on a single core.
With all cores, admission refused nothing in three runs of `starved`. With the whole trial on one core (`taskset`), a trace of each refusal showed the cause.
A peer admits a 16 KiB event, which takes its usage to 15,000 or 20,000 bytes. Then processors run short, and its share falls towards 4,000. Usage fades by a factor of e in 32 rounds, so even a call of 100 bytes was told to wait up to 44 rounds.

A small event in a crowded world is now also admitted if the peer's small events alone are within a light publisher's share. Large ones are still refused then, as they should be.
A story fails without this. On real processes the gain is within the noise: `taskset -c 30 audit/run BINARY --only starved --seed SEED`, one run each, all of which kept the promises.

| Seed | Calls refused, of about 8,700: before | After | Longest span in which a peer refused every call at once: before | After |
|---|---|---|---|---|
| 30 | 167 | 150 | 2.0 s | 1.1 s |
| 32 | 318 | 143 | 0.6 s | 0.6 s |

Calls that expire while the world stalls are refused as before. `stampede` passes before and after (simulated, seed 9109).
Before this change, two trials that shared one core with a busy loop each refused a third of their calls and broke promises, as in the audit's finding 6. They were not run again.
The original run's trace does not exist, so this is the only cause found that fits, and is not proven to be that run's.

## Each way of cheating and its defence

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### What cheaters can and cannot do

A tenth of the members [cheat](../crates/lab/src/cheat/mod.rs) from the first event on. The report counts what they did, and a run fails
if a way was never used. The target is one world, no violation, no eviction, and a p99 within 3 s.

**All the ways together** are the scenario `cheaters`, and the benchmarks have its figures. The first seconds of the flood set its tail.

**Each way alone** (`--peers 200 --rate 200 --seconds 20 --seed 8203 --cheat WAY`, at `2740b70`). Again one world, no miss and no eviction.

| Way | What it does | What stops it | p99 (ms) |
|---|---|---|---|
| None | | | 756 |
| `forge` | Alters what it relays, and signs in others' names | Signatures. The link gets no role in gossip for 30 s | 1,589 |
| `replay` | Sends old parcels, as they were and redated | The round and its history are signed | 752 |
| `equivocate` | Gives two versions to different links | Both go round as proof, and bar it for ten seconds, or for ten minutes if it does that again. Where hubs draft, that stops only what it hands over itself. If both are sealed, one counts | 758 |
| `stamp_future` | Stamps rounds far ahead | Only 32 rounds are open, and no clock follows a stamp | 756 |
| `stamp_past` | Backdates, through an accomplice | The seal. See below | 1,362 |
| `last_moment` | Gives half its links a parcel as they vote | Where hubs draft, its links turn the parcel away. Elsewhere the vote tries again, with a set that is suggested by lot | 1,412 |
| `lie_clock` | Lies about its clock, its pace and its echoes | Medians | 905 |
| `withhold_bodies` | Announces parcels, real or not, and sends none | The link is used last, and is not waited for | 1,051 |
| `relay_nothing` | Claims a wide uplink, and swallows its share | Announcements and lists. A source that announces too little is replaced | 816 |
| `flood_events` | Publishes 170 KB/s each, and inflates every reach | A throttle | 3,532 ¹ |
| `flood_quietly` ² | Sends one small parcel each, every round | A suspension | 796 |
| `flood_patiently` ² | Publishes all that the throttle and the ledger allow | Nothing but its fair share | See below |
| `flood_requests` | Asks for parcels, lists, proofs and history without end | Rate limits. One that keeps passing its own gets nothing | 764 |
| `accuse` | Accuses every honest link of silence, drops their answers, and claims a flood | A running member answers an accusation, and repeats the answer | 1,300 |
| `lie_votes` | Votes for whatever each listener holds, claims to hold that and releases the listener from it, times out at once, and suggests different sets to different peers | Quorums | 781 |
| `spoil_sums` | Sends votes and sums with false signatures | Hubs begin to check each sum. Halving finds the false part, and its sender is ignored | 893 |
| `cancel_keys` ² | Has pairs of vote keys that cancel, and gets honest collectors to pass on sums of those alone. It needs `--real-signatures` | Such a sum is true, and is accepted | Not measured |
| `swallow_votes` | Poses as the best hub, and passes no vote on | Seats turn to other hubs | 774 |
| `lie_as_hub` | Acknowledges parcels and drops them, reports parcels that do not exist, and sends false drafts | A publisher uses three to five hubs, and then gossip. A seat precommits only a set that it has. A false report costs one more attempt | 1,351, at 1,500 peers and the full rate |
| `lie_as_parent` | Offers every link the best place in a tree, and pushes half of the parcels | Names go by gossip, and a child leaves a parent that fails it | 684, at the same size |
| `forge_proofs` | Sends proofs with too few, false or repeated signers, or true signatures on something else | Every proof is checked against the council | 767 |
| `desert` | Does not vote around the end of each term, when councils hand over | A quorum does not need it | 879 |
| `false_history` | Serves false blocks, checkpoints and snapshots, and reports false snapshot hashes | Each round's proof, the sealed hash for a snapshot, and a root of trust for a checkpoint | 759 |
| `two_faced_hellos` ² | Says hello in every round, in another version to each link | Both versions go round, and the hello is left out of that round | Not measured |
| `understate_head` ² | Claims to have sealed nothing | A peer stamps up to 16 rounds past the median head | Not measured |
| `twins` ² | Runs the shipped peer twice under one key | Quorums | 755 |
| `resign` ² | Leaves whenever it is seated, to force a new draw | The council's size allows for any seed | 769 |
| `rejoin` ² | Leaves and joins until it is a chosen peer's neighbour, and accuses it | A running member answers | 759 |
| `lying_contact` ² | Is the only contact of peers that restart, and offers them a fork | A member believes only proofs | It needs a restart |

1. Measured without fair shares, as was `flood_quietly`. [Journal 106](106-gangs-and-fair-shares.md) has figures with them.
2. These are not among the ways that run together. The last four are in `scenarios/cheaters-council.toml`.

### Floods

The world file's `publisher_bytes_per_s` is part of the rule that applies a sealed round, so every peer voids the same excess. But a gang can
flood a world from well within that limit. So there are two more defences, and neither can change what is delivered once it is sealed.

- **A throttle** ([`flood.rs`](../crates/core/src/gossip/spread/flood.rs)). A peer that sees its world flooded holds every publisher to 1,000 bytes a round and a multiple of its usual rate,
  and never to less than an even share of the world's capacity. Honest publishers keep to that, and refuse what does not fit. A link that defies it gets only the even share,
  and the throttle lasts until 4 s after the last defiance.
- **Fair shares** ([`shares.rs`](../crates/chain/src/shares.rs)). The ledger gives each publisher its max-min share of the world's `capacity_bytes_per_s`, computed from the sealed parcels alone.
  A publisher that goes over it is in debt, may publish for 32 rounds more, and must then wait until the debt is repaid. One that does not wait is **suspended**: its events are void for 3,000 rounds,
  though it still votes and delivers. An honest publisher always knows of its debt in time, so nothing that others say or send can get it suspended.

### Evictions

Evictions and suspensions are sealed, so all peers agree on them. A member is watched by up to 32 neighbours, or by everyone in a world of up to 48.
Without certificates, liars can leave and join until they are all of a chosen member's neighbours, so nothing below relies on those.

- **Eviction** takes accusations from over a quarter of a member's watchers, and then 64 rounds in which none of its parcels is sealed (32 in a world of up to 48).
  A voter's watchers are voters: the neighbours that it would have if there were no followers. A follower's are its neighbours, and over a quarter of the voters among those are enough.
  A running member answers with a hello, which no rate limit or suspension stops, nor a full pool if it votes. If that is left out, or the world has up to 48 members, it says hello in every round, and one sealed hello is enough.
  A seat counts any suggested set that leaves out a punctual hello as unfair. One that was evicted joins again by itself,
  even before the eviction has taken effect. It then publishes again 32 rounds after its application is sealed, and any seat that it had is gone.
- **A follower may also be suspected by lot,** when another applies to its sponsor and [that one's share](../crates/chain/src/roster/sponsors.rs) is nearly full. It answers in the same way.
- **Rounds in which a suspect could not be heard do not count** ([`eviction.rs`](../crates/chain/src/roster/eviction.rs)). A round that is neither empty nor full must be sealed without it, in the last
  8 rounds of its time or later. In a quiet world its neighbours repeat their accusation to make one. Nobody is evicted within 32 rounds of a jump of the clocks.
- **No term evicts more seats than its council can do without,** counting those that are being evicted already. A quorum sealed the term's last round, so if more seem silent, some of them have
  just voted, and no candidate goes. Nor do over half of the candidates go in one term.
- **A surrounded member** takes 24 members from a private sample for its neighbours (a voter takes voters, and needs none among up to 48), when it is suspected, when its parcels keep missing, or when its neighbours
  understate the world's progress or capacity ([`eclipse.rs`](../crates/core/src/members/eclipse.rs)). A tenth of liars are half of those once in a million draws. In case
  it is told nothing, peers that have a suspect in their own samples link to it. This is tested, not proved, and does not help a member whose line is flooded.

### What a follower has a say in

The bound on liars counts only voters, so any number of followers may lie, be dead or be made up. These are the figures that a peer takes from its neighbours.

| Figure | Whose word counts |
|---|---|
| Its clock and its timer's pace, how far the world has got, the rounds that it may stamp, a warning of a flood, whether it is outnumbered, who sponsors it | Voters'. But a voter whose log may be old listens to followers too, though they cannot hold its clock back. So does a follower among over 48 members while it publishes with no trouble. After trouble it goes by eight voters for 30 s, and for twice as long each time that trouble comes back, up to 16 minutes |
| How long seats wait for parcels, and how far ahead a far peer stamps | Voters' round trips. Followers can only add to that, and count for 320 ms at most |
| Whom it pushes to, listens to, and asks for proofs and sets | Every link's claims. After trouble, each push of its own also goes to three voters, and each hedge to one |
| How far a replay goes, and who serves it | Voters', or its contacts' if it has no roster. Others can add 16 rounds, and the next piece is never left to them alone |
| Its own uplink, and whether its downlink is swamped | Every neighbour's echoes and probes. After trouble, only voters' echoes, and a voter probes only voters. The rate stays over 50 KB/s, and answers are never taken to be over a second late |
| The world's capacity | Every neighbour's uplink. It is never taken to be under 50 KB/s |
| That a voter is silent | Voters' |
| That a follower is silent | Its neighbours', or that of the voters among them |
| That clocks should jump | A seat's that leaves, in a world of up to eight that bears no liar |
| Who has one of its 128 places for guests | A newcomer or a voter takes that of the oldest stranger to the roster, or else of a follower |

### How many cheaters it takes

A world is set to bear a share of liars, a tenth by default, and its council is sized for that. Within
the bound they cannot split it. With more they may, and a world that runs well may have too many.
To stop it, they must leave the council without a quorum.

Among 200 peers that bear a tenth (`--peers 200 --rate 20 --seed 8205 --cheaters SHARE`, at `2740b70`), twins on both sides of an even cut
(`cheaters-cut.toml --seconds 20 --cheat twins`) left one world at 10 and 12%, and split it at 15 and 20%. Liars that spoil and swallow votes
and relay nothing took the p99 to 0.95 s at 20% and 3.7 s at 30%, and stopped the world at 40%.

### What is not defended

- **Slowing the world.** In a world with no drafts, late parcels from accomplices contest rounds, and nobody is barred for that,
  since lateness cannot be proved. A contested round takes about twice as long.
- **A patient flood.** A gang may take its fair share, and whatever honest publishers leave unused. That fills the world, so latency rises to seconds, and the busiest
  honest publishers are cut to their own fair shares. A suspended gang can start again after five minutes.
- **Made-up followers.** In a world without certificates, followers can sponsor 512 between them, and each voter [its share](294-keeping-newcomers-out.md#a-member-that-stays) of at most 16,384.
  Each costs every peer memory and has a fair share. Silent ones make way for newcomers, but keys that keep answering are players, and can take every place.
- **Two-faced hellos** are never barred, since a peer that restarts makes them too. Each has every peer send two small parcels to its links. A gang of over 128 can keep
  others' hellos out too, but for those of suspected voters, so voters that restart must wait. Followers cannot do that to a voter. A follower waits for its turn, which comes
  to 64 places of the roster in each round.
- **False sources.** A holder of the invite that keeps linking to a peer under new keys, and claims a near, fast line, can slow its catching up to what the voters serve. If it knows no voter that still runs, or must skip, that can stop it.
- **Needless throttles.** Two cheaters can make a world look flooded, again and again. A quiet publisher's large events then wait for its turn, which comes
  as often as an even share pays for 16 KiB: every 3.2 s among 150 members, and every 3.4 minutes among 10,000.
- **Delaying one event.** A cheater that is drawn to suggest a set can leave out a parcel that came late, or any few during a throttle, or any event in the first 4 s of one throttle in ten minutes.
  Its publisher stamps it again, about a second later.
- **Using up rate limits.** A cheater that stays within its rate limit gets it: up to a fifth of each link's
  uplink for parcels and at most as much for proofs, or half while that link holds and for 32 rounds afterwards, and history or snapshots with half of what is idle.
- **Lying contacts** can lead a newcomer into a false world, and so can a founder or a past council that has turned liar. The guarantees list each case.
  List lasting contacts, or give the newcomer a checkpoint to trust.
- **Holding up one who catches up.** A server that drips true rounds can keep a peer from skipping. In a small world, so can a ticket's contact that objects while the issuer is gone.
  If that peer got in on one other's word alone, such a contact can also stop it.
  [The journal](92-attacking-catch-up-and-evictions.md#what-is-left) has more.
- **Punishment.** Bars and suspensions run out. Only the owner can revoke a player,
  and a peer does not yet tell the owner who is barred or suspended.
- **What events say.** A cheater may sign any move, or copy yours. The game's rules must check it, and allowances bound what it costs them.
- **Secrecy among members.** Every member reads every event, and sees the others' addresses.
- **Chosen victims.** The council is public: whoever breaks into enough of its seats can split the world, and whoever
  floods enough of them can stop it. A flood that fills a player's line silences that player. The network's own list has more.
