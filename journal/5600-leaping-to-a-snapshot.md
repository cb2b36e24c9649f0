# 5600. A peer leaps to the newest snapshot, and fetches its history afterwards

**The problem.** A newcomer's first move took 6 s in a new world and 51 s after 27 minutes. With the ticket that `host` prints, a newcomer replayed five million events in 237 s, where a fresh ticket took 14.
A peer kept its ticket's checkpoint while anyone retained that, and a member skipped only what nobody retained. A session's snapshots were also a whole state's worth of log apart: for 20 MB, a third of a million moves.

## Where to start

| Option | Verdict |
|---|---|
| Take the witnesses' advice in place of the ticket's checkpoint | Rejected. A lone host's word would replace the proofs that a replay checks, and every newcomer would wait for that word first |
| Start as before, and leap once the trustees' signatures prove a later checkpoint and the rule of trust believes it | Chosen. The replay goes on until then, so a liar or a silent witness costs only what joining used to. The same code serves a game that returns |
| Let every member leap | Rejected. Its readers want every event, so it would gain nothing and wait twice |

A skip can hide that a log is of another history ([862](862-a-skip-from-another-history.md)). So a peer first checks 65 rounds, whose votes name its own head.
Only a driver that fetches the skipped rounds may allow leaps. The simulator's does not, so no seeded run has changed, and **no leap has been simulated among thousands.**

## What happens to history

The log only grows at its end. Holes are filled oldest first, so a second log of the same format does too, and nothing is spliced. A checkpoint names the earlier ones by their hashes, so each stretch is checked with nobody's word.
If every newcomer of the reference world fetched its 1 GiB, that would be 4 GB/s, or twice the stream at each peer (computed, not measured). One in 16 do, so a peer's 30 or so sources include one nine times in ten.

**A wrong guess** was one rule for every gap: readers wait while it is fetched. Five tests of real peers failed, and the README's own program showed why. It reads from 0 and loads a snapshot at the gap, so with a fresh ticket it would have begun to replay the whole log.
What precedes a peer's first checkpoint is therefore still a gap to its readers, unless it is an archive. To give them those events once fetched would have made the answer depend on timing.

## How often a session takes a snapshot

A move costs the engine 30 to 65 µs, so 2 MiB of log is about a second. The price is the disk: at the reference rate a state of 20 MB is written every 6 s, which is 3 MB/s where it was 0.2 (computed). Storing only the changed chunks would cure that, and was not built.

## Measurements

[The benchmarks](6601-benchmarks-of-many-commits.md#joining) have the runs: a newcomer took 5.3 to 5.5 s at one million events, and 5.3 to 6.3 s at ten million. A returning player took 4.3 to 5.3 s. A hundred million events were not tried.
Before, in one run each, a newcomer took 8.3 s at one million and 14.6 s at four, and a returning player 10.2 and 26.6 s. Most of that history is empty events, which flatters a replay.
With the host's first ticket and 67 MiB of log, a plain daemon was live after 5 s and 4.8 MiB, where it had fetched over 60.

A game first looked for a later snapshot only once its peer was live. Until then it replayed what the snapshot would replace, and its state took 6.3 s. It now looks ten times a second, and that case takes 2.7 s.
One test of real peers failed because a replay on loopback outran the advisers' first answer, or ate into what the leap would spare. A peer now fetches only its 65 rounds until it has an answer, for a second at most.

**The 3 s for a returning player are missed, and no work on snapshots can meet them.** A peer that starts publishes nothing until 32 rounds after its nonce is sealed, which is 3.2 s and a seal.
A peer whose join makes a new entry on the roster can have no parcel in flight from an earlier run, so it might publish at once. That changes the fence, and needs the proof and its searches.

**What still grows.** A slow world has a checkpoint only every 4,096 rounds, and a member checks a proof for each round that has an event, at about 1.7 ms. So the replay after a leap can take 7 s there, whatever the world's age. Clients check two proofs for many rounds, and members could too.
A ticket's handovers grow with its age in a world with churn: a week's take 8 s at 10,000 members.

## Leaps and downloads in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### Starting at a snapshot

A newcomer *leaps* to the last checkpoint before the newest sealed snapshot, however old its ticket is, if that spares it 10,000 events or 1,024 rounds. So does a member with a session that has fallen that far behind.
The checkpoint is at least 64 rounds old, and signatures must prove it. Any other member replays all that anyone retains. One that has to skip is pointed to the same checkpoint, or else to one that is 64 rounds old.

A session with no cursor loads the snapshot after a leap, or if it is 50,000 positions behind that, and gives no news of what it has skipped. `murmuration status` and the daemon's log show how much of the snapshot has come.

### History that was skipped

A peer fetches the rounds that it has skipped afterwards, oldest first, with what its servers' lines have to spare. A reader that comes to them waits, and gets a `lost` gap only for what no peer within reach retains.
That gap is final, so the peer first waits five minutes for the one that last had those rounds, if it is silent. After a leap, and at an archive, it also waits for its links and its lasting contacts.
The status has those positions as `unfetched`. In Rust, a reader that would rather have the gap at once calls `prefer_snapshots()`.
What precedes the peer's very first checkpoint, such as its ticket's, is a `lost` gap to its own readers. At an *archive*, which is a peer with `--archive` or more than the default retention, they get that too.

So that history stays in the world, these peers fetch it even if no reader asks: archives, lasting contacts, all members of a world of under 64, and in a larger world 32 members or one in 16, whichever is more.
It takes what the later rounds leave of the retention, and at least a quarter. So a full log can double until the earlier rounds have left it.

### Fetching

The bytes come in pieces of 64 KiB from any of a member's links that have them, and from four other members. A client uses both its gateways. Each piece is checked
against the sealed hash, and a server that fails is dropped. A server uses at most half of its uplink, and live traffic and history go first.

**A peer or a client with an older snapshot fetches only what differs.** It asks for the hashes of each piece's chunks, of about 500 bytes each, and then for the chunks that it lacks. A piece that does not then have its hash is fetched whole.
That costs up to 5% of the size, and about a kilobyte for each change. It works on any snapshot that is not compressed as a whole, from 256 KiB and ledger version 3 on, but not on a topic's section.

A download that loses all its servers answers with none, and the next call resumes it. Servers keep a snapshot for 30 s after its last piece was read, even if it is replaced. If they drop it all the same, the next download builds on its pieces.
The log keeps the events after it until a minute after its last piece has come.
