# A status lost its checksum as a place

**Found by** an independent model that tested clients and connectors. `events(await peer.status())` failed with `checksum_needed` after a trusted start.

**The cause.** An object with a position and a history was sent by its parts, and a status has its checksum only in its `place`.

**The fix.** The `place` counts if it has the same position and the object has no checksum of its own.

**The test.** "a status stands for its place…" in `bindings/node/test/client.test.ts`.
