# 323. A fresh ticket made a member skip events that were retained

**How it showed.** A simulated member that came back with a fresh ticket got a `lost` gap of about 400 events, all of which the host had. Without the ticket it got every one.

**The cause.** At a hole in the host's log the next round is refused twice within a second. The player's checkpoint needs no witness, so it was believed at once.

**The fix.** A skip that loses events waits while some server names an end of the hole that would lose none, until that is proved or refuted. The player's checkpoint also waits for each server's answer,
and for the witnesses, whose advice is taken if it loses less. Our first fix waited a fixed 2 s for servers and 4 s for witnesses, so a slow line still cost events.

**The test.** `a_ticket_does_not_make_a_member_lose_the_events_that_lie_behind_a_hole`, `a_ticket_does_not_make_a_member_lose_events_while_it_steps_over_a_hole` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs).

**The cost.** A silent server or witness puts off a skip to the player's checkpoint by 10 s, and a liar can put off any skip that loses events by 60 s. Past those limits the peer skips, and reports the gap.
