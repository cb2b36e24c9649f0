# 8301. One damaged byte deleted sound history, which was never fetched again

**Found by** an independent model that tested joining and the disk.

**How it showed.** An archive had joined late and fetched the earlier events into `log/past`. One byte changed in the first segment of `log`, and all of `log/past` was deleted. With the byte in `log/past`, all before it was set aside. Readers then got a `lost` gap for good, although the host had every event.

**Causes.** What a peer lacked was known only from the records of its skips.

- A layer that filled no recorded hole was deleted, and the damaged segment had held that record.
- Whatever preceded a layer's first segment counted as dropped by retention, and was not searched for.
- Damage that took an event set aside every earlier segment, since nothing showed those to be of the same run.
- Damage at a layer's end was deleted, and not set aside.

**Fix.** `log/lacks.rs` computes what a log lacks from its sound segments, and the later search looks for all of it, at once and then with its usual pauses. A lack at the start is retention's only if this run dropped it, `log-edge` says so, or the log is nearly full. A layer is deleted only once retention has dropped what follows it.

**Keeping what precedes the damage.** Those segments may be of another run, as when one backup is poured over another.

| Option | Verdict |
|---|---|
| Keep them if the damage is a bad checksum | Rejected, unbuilt. A poured backup can leave a bad checksum too |
| Move them into a new layer | Rejected, unbuilt. It needs the same proof, and a crash can come between the renames |
| **Replay the last stretch before the hole, and keep all if it ends in a checkpoint that the next one names** | Chosen (`log/bridge.rs`). It needs no new format, and 82cbe12b sets such segments aside as it always did |

Damage is searched for by the later search and not the first, since the first waits five minutes for silent peers. A lone host's reader would have waited that long for its gap.

**Tests.** In `tests/games/history.rs`: `a_lone_host_loses_only_the_damaged_stretches…`, `damage_to_the_record_of_a_hole…`, and `an_archive_gets_every_stretch_that_any_running_peer_has…`, which flips bytes and deletes files by a seed.

**Cost.** Each start replays one stretch for each such hole. The unit of loss is a stretch, which is one segment unless the retention is under 8 MiB or the stretch is larger than that. `log verify` counts a missing stretch in the middle as a gap, and no longer fails. A peer that is given more than the default retention also fetches what a smaller one had dropped.

**A fault of the first cure.** The search that now runs at a start could end just before a holder was back, and its answer then stood for any reader in the next 2 s. `a_lost_gap_is_never_final…` failed once on a busy machine, and this cause was read. A search that no reader has asked for now answers none.
