# The Back button dropped a move

**Who found it.** An independent model that tested the packages in real browsers.

**How it showed.** A page that came back from the browser's cache made a move, which ended as forgotten.

**The cause.** Its next number was below those that a later page had used.

**The fix.** [A move has its identity from when it is made](2000-a-moves-identity.md).

**Tests.** `no_copy_of_an_outbox_doubles_or_reorders_a_move_or_reports_a_false_outcome`.
