# 9515. A `log` logger could freeze a peer

**Found by** an independent model that tested embedded peers ([4851](4851-places-gaps-and-early-files.md)).

**Cause.** A peer's threads queue their lines through a subscriber of their own. A program with no subscriber gets none, since any would end the records that `tracing` gives the `log` crate. Its logger then ran on the peer's thread, and a paused terminal stopped that.

**Fix.** The library writes its lines with macros of its own. With no subscriber they queue the line as text.

**Test.** `with_no_subscriber_a_peer_leaves_its_lines_to_another_thread`.

**What is left.** The lines of dependencies still go straight to the logger. At the usual levels those are rare, such as QUIC's warning of a failed send. A program that exits at once can lose its peer's last lines.
