# A stored link locked a page out

**Found by** an independent model that tested clients, gateways and topics.

**How it showed.** After a recovery, a page of a topic never joined again. After a restored backup, no page did. Both worked with empty storage.

**The cause.** The link named trustees or a checkpoint of the lost run, and the client only ever moved those forward.

**The fix.** A checkpoint that the trustees have not vouched for is dropped when a gateway cannot give it. The pin moves back only to the trustee of the owner's recovery. If no gateway knows the pin and there is no recovery, the client ends with `unknown_history`, and a page forgets its stored link.

**The test** is `open_and_returning_clients_match_a_new_one_or_are_told_after_any_restored_backup`, in `crates/client/tests/stories`, with its twin for recoveries.

**Why not fall back to the given link silently?** A host that is restored to before its guests joined looks just like a founder that shows a made-up history. The page is told, once.

**The first cure still failed in Chromium.** Trustees vouch for no checkpoint until a world has its second, so a young restored world left nothing to go back to. The client now fetches the first checkpoint by the link's founding. The test is `a_link_with_a_lost_checkpoint_leads_into_a_world_that_has_only_its_first`.
