# 8306. A backup of a running host restored to a game that never loaded

**Found by** an independent model that tested the operator's tools.

**How it showed.** A lone host's directory was copied during play, with 3,000 moves between `log` and `snapshots`. The restored peer was live, and its game waited for a `gap` for good. In the other order, 12,000 moves apart, the backup had four sound snapshots and every event after them, and did not load either.

**Cause.** A peer keeps four snapshots, which a busy game replaces within seconds. It used a file only if the log's last list had it, or it was among the last 16 that were sealed.

| Option | Verdict |
|---|---|
| Tell people to stop the host | Rejected. Backups run unattended |
| Keep an old snapshot in `snapshots` | Rejected, unbuilt. It fails again once enough time passes between the two folders |
| **Give two sealed snapshots second names in `log/snapshots`** | Chosen (`disk/anchors.rs`). They travel with the log, however late the other folder is copied |

**Fix.** A world of few voters makes such an *anchor* at a checkpoint, once the log has grown by a third of its retention or 256 MiB. A start with no snapshot that the log can go on from takes the newest file of either folder that one of the log's checkpoints lists as sealed. That also opens some backups of earlier releases. It takes none if `snapshots` and `has-game` were both deleted, which is how a player asks for the world's state.

**Test.** `a_backup_of_a_running_host_has_a_state_in_either_order_of_copying`.

**Cost and limits.** It takes the room of two more snapshots, and no more writes. The restored game may replay up to two thirds of the retention. `log` itself must be copied before it has grown by a third of the retention. A file system with no hard links, such as FAT, gets no anchors, and the peer says so once.
