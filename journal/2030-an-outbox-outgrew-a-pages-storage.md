# An outbox outgrew a page's storage

**Who found it.** An independent model that tested the packages in real browsers.

**How it showed.** 580 moves fitted in a nearly full `localStorage`, and no visit could send them.

**The cause.** They had to be stored again with their numbers before they were sent, which took more room.

**The fix.** A move has its number from the start, in a fixed width, and no later write must succeed. A page stores one number for each run of moves, since one for each move left room for fewer than before.

**Tests.** `a_pages_moves_take_little_room_and_no_more_in_a_later_lap`.
