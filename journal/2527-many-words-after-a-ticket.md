# 2527. A ticket with over 100 words after it was called cut short

**Found by** an independent model that tested joining, on real daemons.

**Cause.** The search for a ticket's end tried only the last 101 ends of words.

**Fix.** It tries them from the front, for up to 65,536 letters.

**Test.** `a_ticket_may_have_a_long_letter_after_it`.
