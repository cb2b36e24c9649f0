# 213. A newcomer's only contact can give it a made-up world

**How it showed.** A player founded again with a copy of the world's file, and a newcomer whose file named the true founder delivered that player's events (real peers).

**Cause.** The founding was no part of the world's identity, and a newcomer with no other root believes its contact's checkpoint.

**Fix.** **In part.** A newcomer whose file or ticket names the founding refuses any other: see [200](200-founding-twice.md). That ends the case as it was shown.

**It is open** for a liar with a modified program, which writes the true name into a made-up checkpoint. Checking the first checkpoint against the name would not help: the liar claims a history whose start it no longer retains, as an honest contact often does. The two then send the newcomer messages that it cannot tell apart, so it must believe both or neither. Only keeping the proof of every change of council for ever would close that, and it was not built. A ticket, `--trust` or lasting contacts avoid it.

**Tests.** `one_contact_cannot_lead_a_newcomer_whose_file_names_the_founding_into_another`. `known_issue_a_newcomers_only_contact_can_give_it_a_made_up_history` shows the rest, simulated.

**Cost.** See 200.
