# 8508. A page that a rescue had cured missed every later desync

**Found by** an independent model that tested the clients and connectors.

**How it showed.** The owner ended a desync with a rescue. A page that had been in it went on, and said nothing when its memory was later changed.

**Cause.** A client's link keeps one dispute, and compares nothing while it has one. The engine ignored a dispute from before a rescue, but the link never dropped it.

**Fix.** The link drops it once the game has taken a rescue past it.

**Test.** `a_page_that_a_rescue_has_cured_is_told_of_the_next_desync`.
