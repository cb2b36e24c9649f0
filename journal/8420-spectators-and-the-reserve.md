# 8420. Spectators took the memory that is reserved for the game

**Found by** an independent model that tested the guards.

**Cause.** A layer looked at the reserve before the handler took any room, for three paths only, and whatever the size.

**Fix.** `Memory::lasting` knows who asks, and looks and takes under one lock. The layer is gone.

**Test.** `spectators_leave_the_reserve_whatever_they_ask_for_at_once`.
