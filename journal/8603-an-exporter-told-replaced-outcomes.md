# 8603. An exporter told outcomes that a rescue had replaced

**Found by** an independent model that tested the clients and connectors.

**How it showed.** After a rescue, a session with an earlier `after` was given the replaced outcomes, and then ended with `unknown_history`. So did one that started over from `0`.

**Cause.** A session met a rescue only at its event, and had told the old news by then.

**Fix.** Before it tells anything, a session with `after` reads ahead from its newest snapshot until it has caught up. If its cursor takes it back to an earlier snapshot, it reads ahead from there only to the last rescue that the newer one names. With no rescue that is nothing.

**A second bug** showed in the new test. A game that opened at a rescue's very base took the migration's news for that of a game just begun, and did not check its cursor. It silently skipped all earlier news. It now checks the snapshot's own cursor.

**Cost.** The first news waits until the peer has caught up, or has had no new event for 10 s. In that case the session reads ahead again when events come. It keeps up to 16 MiB of what it has read ahead, and reads a longer stretch twice. A game of one topic that goes back past a rescue reads its whole topic ahead, since a snapshot names only the rescue's first event.

**What stays.** A session with no `after` does not read ahead, so a returning player may first hear an outcome that a rescue has replaced. So may an exporter whose peer cannot catch up, which then gets the error.

**Tests.** `crates/game/src/tests/foresight.rs`.

The script that found it rescues from position 0, which replaces the exporter's cursor too, since a cursor covers the rules that told its news. That session now ends with `unknown_history` before any news, and starting over works.
With a snapshot at the cursor, so that the rescue's base is there, a real Python exporter got exactly the rescued outcomes.
