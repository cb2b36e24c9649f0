# 9403. A returning player heard an outcome that a rescue had replaced

**Found by** the model that wrote [8603](8603-an-exporter-told-replaced-outcomes.md).

**Cause.** Only a session with `after` read ahead for rescues. An outcome that the outbox had stored was also reported as stored.

**Fix.** Before a session that has never been ready reports its first outcome, it reads ahead as an exporter does. A stored outcome gives way to the opposite one in the game's record.

Reading ahead at every opening would keep the first state from a player who is offline. Holding all outcomes until `ready` would keep them from one whose world has halted.

**Cost.** Such a game stands at that move until its peer has caught up, or has had no event for 10 s. After those 10 s it reports what it has, which a rescue that the peer cannot reach may have replaced.

**Test.** `a_returning_player_hears_only_the_outcome_that_a_rescue_has_left`.
