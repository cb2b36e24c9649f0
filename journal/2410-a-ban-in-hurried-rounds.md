# 2410. A ban in hurried rounds could cut a seat off that was still needed

**How it showed.** An independent model that checked a recorded load against the promises suspected it from the code, and did not hit the moment in 46 tries on real daemons. If one of three friends quits and the owner bans another just then, the world would hold.

**Cause.** Links go by the date of the milestone before last, and the date stands still in rounds that clocks jump over. A milestone from before the ban could thus have the ban's date.

**Fix.** Links close only at a milestone that is later than the ban. From ledger version 2, a date that goes back does not close them early either.

**Test.** `a_banned_seat_keeps_its_links…` in the gate's tests.

**Cost.** Such a player can read for up to 64 rounds longer.
