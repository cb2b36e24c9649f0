# A daemon that repaired itself went back to retired lasting contacts

**Found by** an independent model that tested the disk and the operator's tools, on real daemons.

**How it showed.** It held as `lasting_contacts_silent`, although the only contact in its world file was live.

**Cause.** It started again with the world file as that was when the process began.

**Fix.** `options_after_repair` takes the peer's present list.

**Test.** `the_first_ticket_does_not_undo_the_lasting_contacts_that_were_sealed_since`.
