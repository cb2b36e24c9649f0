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
