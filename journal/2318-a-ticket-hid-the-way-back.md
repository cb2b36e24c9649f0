# A guest with its usual ticket ignored `way-back`

**Found by** an independent model that tested joining, on real daemons.

**How it showed.** It had lost its log, and its ticket named only the host, which had gone. It called neither of the two live members that it had noted.

**Cause.** The note was used only if the player gave nothing.

**Fix.** The noted members follow the ticket's contacts, so the issuer keeps its say. If that very ticket has served before, the noted trustees replace its older ones. A new ticket keeps its own, since a recovery may have given up the noted ones.

**Bare contacts.** In a world with no lasting contacts, `--join` contacts are believed by their majority, which noted members that have gone would spoil. So the two lists are not merged. If the same contacts have served before and now fail for 5 s, the peer turns to the note, with no issuer. It swaps again after each 25 s of being stuck. To use the note alone would strand a peer whose contact runs and whose noted members have gone.

**Limit.** Contacts that have not served before are used alone, by choice. The player may have given them because the noted members are not to be believed, and a timeout must not undo that. `known_issue_bare_contacts_hide_the_noted_members…` shows it.

**Tests.** `a_guest_that_has_lost_its_log_comes_back_with_its_first_ticket_after_the_host_has_gone`, and the daemon's `a_peer_that_has_lost_its_log_comes_back_with_its_first_command…`.

**A start with no contact forgot which had served.** An independent model that tested recovery found it on real daemons. Such a start wrote its empty roots over `way-in`, so the usual `--join` then counted as new, and never fell back. The file now carries the roots that last served, at its end, where earlier versions do not look.
Not writing the file would not do: a restart in the middle of the replay would go by the old contact. The test is `a_start_with_no_contact_does_not_forget_which_have_served`.

**Not reproduced.** The same model saw the fallback take 25 s after a recovery, where 427adc4f took 4. These are single runs on four real daemons:

| The usual contact | 427adc4f | f4b73980 |
|---|---|---|
| Has gone, and the recovery kept the peer | Not live in 36 s | 8.9 s |
| Has gone, and the recovery left the peer out | Not live in 36 s | 9.2 s |
| Starts 7 s late and is recovered alone (timed from the recovery) | 2.5 s | 2.6 s |

A later turn lasts 25 s, so a guess is that the contact came back during the noted members' turn, and did not call the peer itself.
