# A guest with its usual ticket ignored `way-back`

**Found by** an independent model that tested joining, on real daemons.

**How it showed.** It had lost its log, and its ticket named only the host, which had gone. It called neither of the two live members that it had noted.

**Cause.** The note was used only if the player gave nothing.

**Fix.** The noted members follow the ticket's contacts, so the issuer keeps its say. If that very ticket has served before, the noted trustees replace its older ones. A new ticket keeps its own, since a recovery may have given up the noted ones.

**Limit.** Bare `--join` contacts in a world with no lasting contacts are still used alone. They are believed by their majority, which noted members that have gone would spoil.

**Test.** `a_guest_that_has_lost_its_log_comes_back_with_its_first_ticket_after_the_host_has_gone`.
