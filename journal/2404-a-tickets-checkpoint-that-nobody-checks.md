# 2404. A ticket's checkpoint was never checked with the lasting contacts

**How it showed.** An independent model that tested joining and coming back found it, on real daemons. A member that had gone on from an old folder issued a ticket. Its holder was live in 4 s and stayed so, beside three honest lasting contacts.

**Causes.** The player's checkpoint counted as witnessed. A witness counted as confirming if its council had sat since an earlier round, in whatever history. A restart ended an audit. And an audit decided nothing while the two histories had no remembered round in common.

**Fix.** Each belief now has its *grounds*, and all but the witnesses' word open an audit. After such a skip a witness must name a hash of this history. The log notes an open audit.
An auditor whose answer cannot be compared is asked about an earlier checkpoint's round, and to look in its log.
Auditing at every start would have needed no note, but one lasting contact in a wrong history could then stop every peer that restarts.

**Tests.** `lasting_contacts_are_asked_about…` and `a_restart_does_not_end_that_asking` in [`objections.rs`](../crates/core/tests/stories/objections.rs).

**Cost.** One more question to each witness and lasting contact at a join by ticket. The note is written only from ledger version 2 on, so that a folder can go back to the release before until then.
