# 4101. No reader passes a lost gap

**The problem.** A stream reported a `lost` gap as an item and went on. On a real host with a small log, a loop that looked only at events, as one in the manual did, applied 342 of 720 events and met no error.

**The design.** The gap stays an item, and the next read fails with `lost`. So does a stream that begins at the gap's place, which its checksum already told from every other.
That one rule covers saved places, cursors, the IDs of Server-Sent Events and the packages' reconnections. A reader gets past by resuming after a snapshot's place, as the manual has always said, or by allowing gaps.

| Option | Why not |
|---|---|
| An error in place of the item | Every program that handles the item, the README's among them, would break |
| No place on the gap | A reconnecting `EventSource` would get the gap again for ever, and a reader that allows gaps would have nothing to save |
| Let a stream go on once its peer has handed out a snapshot | The peer cannot tell which reader loaded it, and the stream would repeat the events that the snapshot holds |
| Compare each item's checksum with a gap's | One event in 2^32 would fail every reader, which is every 25 days at 2,000 a second. The checksum is compared only when a stream opens |

**C and C#** have one queue for the stream and the calls' outcomes. A game that has answered the gap by asking for a snapshot and got none may poll on until it asks again, so its stream waits and does not fail.
Beside a session the stream goes on, since the session loads the snapshot and the game may poll only for outcomes.

**What is left.** A reader that resumes at the bare position `through` has said that it has those events, as after a snapshot.

**Tests.** [`daemon/gaps.rs`](../crates/cli/tests/daemon/gaps.rs), `no_read_passes_a_lost_gap_until_gaps_are_allowed`, the client's story of a gap, and one in each package.

**Later.** [4851](4851-places-gaps-and-early-files.md) takes this further.
