# A client followed a fork from before its link

**Found by** an independent model that tested the fixes of clients.

**How it showed.** A host was restored to before its guests had joined. A client of the whole stream, with a link from after that, read the restored host's events while the true world went on.

**The cause.** If a gateway could not lead on from the link's trustees, the client started from the link's checkpoint all the same. That may be far older than the trustees, and nothing later compared the two.

**The fix.** A client reads nothing until a gateway has shown its link's trustees. It tries the others, and ends with `unknown_history` if none can, as a client of topics did.
The owner's recovery may have given those trustees up, so a member's links and tickets now name their history, as a client's do.

**What is left.** A ticket or a link of an earlier release names no history. If a recovery has branched before its trustees' round, a client still starts from its checkpoint: `known_issue_a_link_of_an_earlier_release_leads_into_a_fork_of_a_recovered_world`.

**The cost.** After a restored backup, links from the lost run may have to be handed out anew.

**The tests** are `no_client_follows_a_fork_from_before_the_trustees_of_its_link` and `a_link_that_names_its_history_leads_into_no_fork_of_a_recovered_world`, in `crates/client/tests/stories`, and `a_ticket_gives_a_client_the_history_of_its_trustees`.
