# Snapshots

A newcomer's game needs a state and every event after it. [The guide](../docs/events.md#snapshots) says how
that works; this is why.

**The chain cannot vouch.** Only a game can compute its state. Publishing snapshot hashes as events
would make them agreed, but not true: somebody would still have to count who published which, and
10,000 hashes for each snapshot would be five seconds of the whole stream. So the peer that needs one
counts, on a private sample of 32, with the threshold that catch-up already uses. That threshold is 1
below ten voters, which would let one game's bug spread, so small worlds also need several voices.

**Where the stream starts.** The simple way is to join at the newest checkpoint and wait for the next
snapshot. That wait is a whole interval, and endless in an idle world. Fetching the missing events
backwards would need a log that can be prepended to. So a peer asks its guides where their snapshots
are before it picks a checkpoint, at the cost of one round trip. The answer is only a hint: a lie
costs time, never truth.

**Retention overtook the snapshot.** The first real-process test of a peer past retention never got
its snapshot. The log takes 2.3 bytes for each byte of payload, so 4 MiB held 106 events of 16 KiB, and
the checkpoint before the snapshot had been dropped. The same would happen to any game whose interval
came near its retention. The log now keeps that checkpoint, up to twice its retention, and the test
passes unchanged.

**Snapshots starved history.** Pieces first shared the servers' catch-up budget equally with history.
In a login wave, early newcomers' downloads then held up later newcomers' replays. Now history is served
first, and a peer fetches no snapshot while it replays. Simulated, 200 peers at 2,000 events/s, 40 more
within 2 s, 16 MiB each:

    murmuration-lab sim scenarios/login-wave.toml --peers 200 --seed K --snapshot-every 20000 --snapshot-kib 16384 --report FILE

| Commit | Seed | Snapshots | Misses | Slowest delivery | p99 |
|---|---|---|---|---|---|
| Equal shares, `ff90f95` | 1 | 43 | 57,093 | 24.2 s | 1.30 s |
| | 2 | 41 | 25,677 | 16.6 s | 1.83 s |
| History first, on the same | 1 | 43 | 0 | 2.5 s | 1.23 s |
| | 2 | 42 | 0 | 3.5 s | 1.74 s |
| | 3 | 42 | 0 | 2.9 s | 1.31 s |
| | 1 | off | 18,752 | 13.3 s | 1.24 s |
| | 2 | off | 0 | 3.5 s | 1.74 s |
| After tuning of spread and catch-up, about `c468b67` | 1 | 43 | 0 | 1.7 s | 0.80 s |
| | 1 | off | 0 | 1.7 s | 0.81 s |

One run without any snapshot had misses too, so competition was not the only way for a newcomer to lag
at that commit, and these few runs do not prove how much of the gain is the priority's.

**The largest snapshot, on real processes.** Six peers on loopback, 100 events/s, one of them fetching
256 MiB from the other five through the HTTP API. Every call was accepted. Memory peaked at 273 MiB and
returned to 19 or less. Both runs, on 32 busy cores:

| Commit | Load average | Storing | Fetching | p99 to acceptance: before, storing, fetching |
|---|---|---|---|---|
| `358fc42` | 88 | 1.5 s | 15.3 s | 334, 339, 337 ms |
| `7eb0318` | 67 | 1.1 s | 12.8 s | 148, 155, 153 ms |
