# Keys that outlast the disk

A peer learnt which of its idempotency keys were delivered by replaying rounds. One that lost its log in a
world over 4 MiB old started from a checkpoint, learnt nothing, and published a retry a second time
(`scenarios/known/retry-after-empty-disk.toml`). One with an intact log that skipped history could only say
"unknown", and for even that every keyed call waited for a sync of its key.

The packages put a key on every event, so the case to size for is 2,000 keyed events a second from 10,000
members, honoured for ten minutes: 1.2 million keys of about 23 bytes. Only the last option was built.

| Option | Cost, calculated | Why not |
|---|---|---|
| The ledger holds every key, and drops duplicates | 28 MB in each checkpoint, which is otherwise 1.6 MB and is written every 20 s | The size |
| The ledger holds a hash of each publisher's keys, and anyone serves the list | 30 MB of index in every peer, or a scan of 160 MB of log for a stranger | A new request, index and way to be flooded, for a rare event. Newcomers could not serve it |
| Ask other peers whether they saw the key | Nothing | A liar's "no" makes a duplicate, and its "yes" a false receipt |
| The ledger holds a sum of each publisher's keys, to be matched with those noted before sending | 0.4 MB | It keeps the sync, and says *whether* but not *where* |
| Always replay ten minutes after a skip | 160 MB for every newcomer | And it fails wherever retention is shorter |
| **The ledger holds each publisher's last 32 rounds of keys; replay for the rest** | 0.73 MB, below | Kept (2950673) |

What decided it: no peer stamps more than 32 rounds past its own head. So whatever an *intact* log lacks lies
within 32 rounds of that publisher's last keyed event, and the ledger has all of it, with positions. The
ledger also records the latest key that it has forgotten. A peer whose log ends before that knows that it
has an old or empty disk. It turns to an earlier checkpoint, whose hash is in the one that it believes, and
replays from there on proofs. Only the peer that lost its disk pays, and nobody's word is taken for anything
but the checkpoint.

The notes of keys went, and with them the sync before each keyed event.

**Measured**, by feeding the real table 30 minutes of the reference workload (Zipf publishers, 250 new
identities a minute) in a throwaway test: 12,300 publishers, 19,500 keys, **733 kB** in a checkpoint, and 2 to 4 ms
to trim every 64 rounds on a busy machine. That makes a newcomer's download of the roster 45% larger, in a world
where every event has a key. Liars cannot inflate it: past 8,192 keys and four a member, the longest trails are cut,
and their owners replay.

## Answers that stay honest

- "Never" is false once a key has been forgotten, and a game that comes back after an hour would believe it. So
  a look-up takes a position from before the call, and says "unknown" if the peer's memory does not reach back to it.
  A peer keeps its latest 1,024 keys however old, and a world of up to 1,024 publishers forgets none of them whole.
- Without notes, a restarted peer cannot tell a retry from a new call until it has passed its fence. It answers
  "unknown" to both, where a new key used to be refused. The old refusal was wrong after a rollback. A key that has
  never run, which the [stamp](95-copied-folders.md) shows, is still refused.

## What falls short

- A lost log costs a replay of up to ten minutes: 160 MB at the reference workload. Simulated once, with 20 peers,
  2,000 keyed events a second and 100 Mbit/s down, the peer took about 25 s to be live. Nothing was delivered twice, but that
  is longer than the lab allows a restart, and it failed the run for 2,932 hung calls, with 7,774 misses. Fetching only the
  rounds with the peer's own keys would cure it for a light publisher, at the price of a second way to check history.
  A second run, with `--trace`, showed where its 23 s went: 2 s to find a checkpoint, 16 s to replay at about four fifths of the line, and 5 s to pass its fence. It said
  `joining` or `catching_up` throughout. The lab counts a peer as healthy 10 s after a restart, and "unknown" as no answer, which made 2,547 hung calls. Of the 144,157 calls
  made once it was live, none hung or was refused. The bytes alone need 13 s, so no tuning passes that run.
- If the log is old or empty *and* nobody retains those ten minutes, every key that the peer does not know is
  answered "unknown" until the forgotten ones expire. Events without a key still go.
- Keys belong to an identity. A folder that is lost whole is a new publisher, and its retry is a new event.

## Retries in full

The manual had these details at `41acd9d8`, and now gives only what a user needs of them.

### Retrying safely

Give a call an *idempotency key*, and save that with the last position that you had applied. If the call ends as unknown, publish it again with the same key.
That makes no second event. A peer remembers a key for ten minutes of world time, and a later retry may end as unknown for good.
After a restart of the program or its peer, give the retry the saved position, since nothing else tells it from a new call: as `after` over HTTP and in Python and Node.js, or to `recall_key` in Rust, C and C#.
The C#, Python and Node.js packages make up a numbered key for every event that has none.
Over HTTP the key is the header `Idempotency-Key`, in UTF-8 with no space at either end.

To ask what became of a key without publishing, call `look_up(key, position)`:

| Answer | Means |
|---|---|
| `delivered` | The event is in the stream at this position, even if that lies in a `lost` gap |
| `pending` | It is on its way, or the peer has just restarted and cannot tell yet. Ask again |
| `never` | The key has no event, and will have none unless you publish it again |
| `unknown` | The event could be in rounds that the peer has dropped and could not fetch, or that a recovery gave up, or the peer has diverged |

- **Keys belong to the peer's identity.** Retries and look-ups hold after a restart, a restored backup or a lost log. With a new `identity` file it is a new publisher.
- **A peer has room for 131,072 keys** of the last ten minutes, which is 218 a second. While that is full, it refuses new keys as `busy`, and says so. For more, use numbered keys, of which 16,384 more runs can begin then.
- **A peer that has just restarted cannot tell a new key from a retry,** and answers unknown where it would have refused. To get the refusal, make a key's first call with
  `publish_with_new_key`, or the header `Idempotency-Key-Is-New`. The packages do that for the keys that they make up.
- **A peer that has lost its log** replays up to ten minutes of rounds to find its keys, and meanwhile answers keyed calls as unknown. That took 23 s in a simulation at 2,000 events a second and 100 Mbit/s.
  If nobody retains those rounds, that lasts until the keys have expired. A key that was answered so stays unknown until it has not been tried for ten minutes, or the peer restarts. If `look_up` says `never`, publish it as new.
- **A peer that a recovery left out, or that was restarted for it or since,** refuses no retry for the ten minutes after that recovery, since the owner could go back to a history that has the event. It accepts the call or answers unknown, and a look-up says `unknown` in place of `never`, which lasts if its `after` is from before the recovery. A key that is marked as new is still refused.
- After `never` or a refusal, a call with the same key that was already arriving, or that is signed with an earlier nonce, ends as unknown. So may the first retry on a WebSocket whose connection carried a byte outside ASCII before it opened.
