# 901. A guest's game was refused at the snapshot that it had just loaded

**How it showed.** On real peers. A guest started, and its game loaded its own snapshot and subscribed after that. Then the host came back with `--trust-folder`.
The game got `checksum_needed` in place of the next event, although it had passed all that the snapshot came with. Skyreach and the C library resume in just that way.

**Cause.** [802](802-a-snapshot-with-no-checksum.md) gives a snapshot a checksum only if the peer already needs one, and took away the exemption of its position.

**Fix.** The position of the last snapshot is exempt if that came with no checksum. The peer then knew of no trusted start, so the snapshot is from before the runs parted.

**Why not always give a checksum.** A place that was saved straight after a snapshot would then hold only where that snapshot is, in every world.

**Test.** `a_guests_game_goes_on_from_the_snapshot_that_it_loaded_before_its_hosts_trusted_start`, in [`games/recoveries.rs`](../crates/murmuration/tests/games/recoveries.rs).
That guest is a member. In `a_guests_game_goes_on_from_that_snapshot_too…` it stops before its join is sealed, and goes on just the same.
The other tests there now name the very refusal that they expect, with its position.

**A lost gap's checksum proves nothing,** and need not. Only a reader that was told of a gap through that position has it, and that reader knows that its state stands for no run.
A game that then loads a snapshot must resume with the snapshot's checksum.
