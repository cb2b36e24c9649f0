# The read-only token spoke for the game

**Found by** an independent model that tested the API, on real daemons.

**How it showed.** One `GET /v1/snapshot` with that token made the only voter repeat a guest's false hash, which was then sealed. During a desync, the same call deleted the game's snapshots and ended the desync unseen.

**Cause.** One function both fetched a snapshot and told the core that the game lacked a state.

**Fix.** The core has a call for each. A reader gets the game's newest snapshot or a sealed one, and a download for it goes to a file with no name, which no log lists. A snapshot that comes over HTTP no longer relies on how far any stream has been served, which a spectator could raise.

**What a reader still changes.** A stream that follows the clock has the folder note that time was told, whichever token it shows. Without that, a reader's wake-ups could be given up unannounced.

**A fault of the first fix.** Readers no longer took turns, so a second independent model filled 2 GiB by hanging up on many calls. They take turns again, apart from the game. The test is `calls_for_a_snapshot_that_are_given_up_do_not_pile_up_in_memory`.

**Cost.** The copy takes up to 256 MiB of disk until the peer stops.

**Test.** `the_read_token_gets_the_sealed_snapshot_and_does_not_speak_for_a_game`.
