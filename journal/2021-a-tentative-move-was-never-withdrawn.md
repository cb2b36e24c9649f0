# A tentative move was never withdrawn

**Who found it.** An independent model that followed up suspected faults.

**How it showed.** A move that was shown, and missed its round after `show_tentative(false)`, stayed open.

**The cause.** Turning the option off ended the only polling that learns of that.

**The fix.** Turning it off withdraws every open move.

**Tests.** `a_game_that_stops_asking_is_left_with_no_tentative_move`.
