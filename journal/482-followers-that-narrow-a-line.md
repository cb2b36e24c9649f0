# 482. Followers that narrow a line

**How it showed.** After [480](480-followers-that-claim-to-be-near.md), 150 simulated worlds of one to five voters met 60 followers that told up to four of 19 lies in their heartbeats.
Where those reported losses and delays, or only acknowledged no probe, two restarted voters kept stalling: one had 68 of 200 calls accepted. A far guest of a lone host had 26.

**The cause.** A peer measured its uplink against all its neighbours. They held the rate at 50 to 125 KB/s, of which heartbeats to them took much.

**The fix.** A peer that has lately had trouble, and hears a voter, ignores the delays and losses that followers report. If it is a voter, it also probes only voters.

Stamping up to three rounds further ahead did not help the guest. Nor was its timer misled, as we first guessed.

**Tests.** `followers_cannot_make_restarted_voters…` and `followers_that_report_losses…` in [`crowds.rs`](../crates/core/tests/stories/crowds.rs).

**The cost.** For 30 s after it starts or has trouble, a peer among followers notices congestion on fewer links, and so later. A voter may then take another's downlink for its own uplink.

**Not tried.** False answers to probes. A lone host has only its guests to measure against.

That left one stall each time that the voters trusted their followers again, which [1440](1440-followers-may-cut-a-rate-once.md) cures.
