# 980. Streams that ended without a word

**Fixed.** [982](982-attacks-on-980-and-981.md) mends two faults of this fix.

**How it showed.** At a real daemon on a trusted folder. A reader just before the log's start got 200 and an empty body, at every try. [970](970-given-up-where-a-peer-cannot-compare.md) had meant it to get `checksum_needed`.

**Cause.** The daemon turned `given_up` into an item, and any other error of a stream into a plain end. Clients take that for a restart, and connect again. The same hid `unknown_history` until the next try, and a log that cannot be read for good.

**Fix.** A stream compares its place before it answers, so that reader gets 409. And every stream has a last item that says why it ends, on all three routes:

| Why | Last item |
|---|---|
| Events were given up | The `given_up` gap, as before |
| The peer has stopped | A heartbeat that says `stopped`. Clients wait for the peer, as before |
| Anything else | The new `refusal`, with the error's code. `tail` and the Python and Node.js clients report it |

The embedded peers of C, C#, Python and Node.js were read for the same fault. They pass every error on, but for a stop that the game asked for.

**Tests.** `a_place_just_before_a_trusted_log…` and `a_stream_that_is_refused_after_it_has_opened…` in [`daemon/disks.rs`](../crates/cli/tests/daemon/disks.rs), and one in each client.
`a_client_from_a_history_that_the_world_does_not_hear_of…` wanted an empty stream, and now wants the refusal alone.

**Cost.** One more read when a stream opens with a checksum. A stalled disk holds that answer up for at most 5 s. A client raises `disk` where it used to try again, as an embedded peer does.
An older client skips the new item, and gets the 409 when it connects again.
