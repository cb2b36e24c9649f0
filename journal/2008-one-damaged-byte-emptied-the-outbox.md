# One damaged byte emptied the outbox

**Who found it.** An independent model that followed up suspected faults.

**How it showed.** It was found by reading: damage in any entry dropped every move after it.

**The cause.** The reader stopped at the first entry whose checksum failed.

**The fix.** It goes on at the next byte at which an entry is whole.

**Tests.** `a_damaged_byte_or_a_cut_costs_only_the_moves_that_it_hits`.
