# A recovery from an old roll stopped a running world

**Found by** an independent model that tested the promises which nobody had checked, on real daemons.

**How it showed.** The owner's peer was cut off and called the roll. The network came back, and the owner confirmed while the peer was 150 rounds behind. The recovery gave up 523 accepted events.

**Cause.** The peer took its own head standing still for a world that holds. It looked neither at its links nor at the age of the roll.

**Fix.** The driver calls the roll again when it is given a recovery. The core countersigns only within 10 s of a roll call's last question, while it holds, and only if no peer that answers or sends heartbeats is ahead and no missing member is back. `--ignore` now reaches the peer, and is the only waiver.

**Other options.** To let the caller's roll expire would refuse every game whose owner thinks for a minute. To take a survivor that the given roll lacks as left out on purpose would make an old roll a waiver. The signed recovery has no room for names, and its format is fixed.

**Cost.** A recovery takes one more roll call, which is 2 s and 10 ms for each silent member. A liar can force the owner to name it. To undo a recovery, the owner must stop or name the peers that run in its history, and the story of that now does so. The simulator's rash owner names whoever is in its way.

**Test.** `roll_calls::an_old_roll_does_not_recover_a_world_that_the_peer_has_heard_to_be_running` and `a_roll_is_void_once_one_of_the_missing_is_back`.
