# An old ticket undid the sealed lasting contacts

**Found by** an independent model that tested the operator's tools, on real daemons.

**How it showed.** A guest came back with its first command, got the retired host back into its world file, and waited for that host for good.

**Cause.** Any ticket's list was taken to be newer than the file's.

**Fix.** Tickets and guests' world files carry the revision of the settings that their list is known from, and a lower one replaces nothing. Dates would have needed no new field, but one wrong clock would then shut out every later ticket.

**Cost.** Such a ticket is a byte longer. One from release 427adc4f counts as revision 0. If a recovery gives up a sealed list, a guest that has it keeps it until it is live again.

**Test.** `the_first_ticket_does_not_undo_the_lasting_contacts_that_were_sealed_since`.
