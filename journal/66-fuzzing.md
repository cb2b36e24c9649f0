# Fuzzing the decoders

Random bytes stop at the first checksum, signature or handshake, and the code behind those is what a
cheating member reaches. So most targets edit real data, as an insider. `scripts/fuzz TARGET 600`,
one core each, at a load average of 70 to 100 on 32 cores, with overflow checks on:

| Target | What it feeds | Inputs in 10 minutes | Found |
|---|---|---|---|
| `frames` | Datagrams, parcels and log records, bare | 10,864,341 | |
| `swarm` | Live cores, from a member that edits, garbles and signs anything | 29,029 | 1, in another run |
| `records` | A core that starts from edited records | 27,537 | |
| `transport` | QUIC and relay packets, from strangers and members | 17,704 | |
| `log` | Segments with good checksums and any contents | 1,331,346 | |
| `files` | A peer that starts from an edited data directory | 61,892 | |
| `api` | HTTP and WebSocket requests to a live daemon | 145,948 | |
| `text` | World files, contacts, IDs, certificates and decrees | 840,756 | |
| `skyreach` | The example's moves and snapshots | 197,868 | |

The one finding was a subtraction that overflowed when a parcel came in a round with no voters.
319c89e had fixed it a little earlier, on a newer copy of the code. The input is kept.

**The wrong guess** was that coverage meant strength. The first `swarm` let the input edit the
cheater's frames in flight. Replaying an early set of corpora ran 86% of the lines of the core, the
library and the daemon, and over 95% of `transfer.rs` and `lists.rs`. Yet with a bounds check taken
out of each of those two files, three runs of 4 minutes found neither. A swarm manages some 50 inputs
a second, an edit rarely hit the one byte that is an index, and a bad frame stalled the exchange that
led to the next.

Now the cheater can also send 32 garbled copies ahead of each true message, mostly changed near the
start. Three runs of three found the bug in `transfer.rs`, in 9, 22 and 62 s. They stop at the first
failure, so the one in `lists.rs` is not known to be found.

**Again, after catch-up, the tiebreak and the log's format had changed** (`7a4abeb`, load average 30 to 55).
Edits had never got past a chunk's hash or a parcel's signature, so the cheater now makes both good again,
and `records` edits abridged blocks. Probes showed that the renewed corpus brings false outlines, false
pieces of history and false suggestions to their decoders. Nothing was found, in these many inputs:

| `frames` | `swarm` | `records` | `transport` | `log` | `files` | `api` | `text` | `skyreach` |
|---|---|---|---|---|---|---|---|---|
| 13,823,333 | 27,067 | 31,923 | 20,281 | 2,220,989 | 79,659 | 235,593 | 1,251,865 | 295,923 |

Pulses then gained a flag, so the four targets that take datagrams ran for 10 more minutes at `61eb164`, and
found nothing: `frames` 18,875,935 inputs, `swarm` 36,433, `records` 46,452 and `transport` 23,851.

**Not covered.** `swarm` has four peers, so it never samples a jury, and its world needs no
certificates. It looks for panics, hangs and memory, not for splits: the `cheaters` scenario does
that. `transport` cannot edit what is inside a TLS handshake. `cursors.json` is read by `serde_json`
alone, and has no target. A corpus ages as the protocol changes, because its inputs are steps.
