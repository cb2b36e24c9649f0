# 4002. A spare checkpoint, segments with no link, and worlds that were migrated early

**A lone host's checkpoint** was on the disk once, and one flipped bit ended its world ([1010](1010-advice-that-could-not-be-followed.md)).
Writing it twice in the log would have changed the format and every scan. So a world of few voters keeps the start of its last checkpoint's segment in `spare-checkpoint`, unsynced. A start writes that back if the log is refused, the spare is intact, and the next frame has the spare's salt.
Worlds of over 48 voters keep none, since a checkpoint can be a third of their log and other peers have it. Damage to events still takes a backup or another peer.

**Segments of format 7** have no links, and across a hole nothing tells two runs apart ([903](903-segments-with-no-link.md)). Such a log is now refused until its folder has been trusted once. That stops sound folders with a hole too, where setting the earlier segments aside would lose their events.
Segments with no hole between them are tied by their blocks' chain, and need no trust.

**Worlds that release 427adc4f migrated** said `never` of the old world's keys, and `given_up` of a place that their own newcomers had handed out ([2512](2512-an-old-key-looked-up-as-never.md), [2510](2510-two-places-after-a-migration.md)). 2512 held that nothing in the ledger names the last old position. The second checkpoint does: a world's own comes by round 4,096, and earlier only after many parcels.
Look-ups from before it are now `unknown`, and the checksum in that checkpoint stands. Nothing shows the position if the peer first runs this release after 1,024 checkpoints, or after the next checkpoint where the old world had under 4,096 rounds.
