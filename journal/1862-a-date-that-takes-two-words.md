# 1862. A leap of the world's date takes the owner and most seats

**The problem.** A certificate that was signed on a clock a year ahead expired all others for good, if the member that published it shared that clock or lied ([705](705-a-certificate-from-the-future.md)).

**The rule,** from ledger version 1. A signed date that is up to a day ahead moves the world's date, as before. A later one only allows a leap. Seats whose clocks are ahead of the world's date then publish them,
and at the next multiple of 64 rounds the date goes as far as both the owner and most seats have said. A change of the settings that is dated over a day earlier allows a leap back in the same way, for an hour.
Revocations are kept for ten years longer, so that no leap back revives what was revoked.

| Option | Verdict |
|---|---|
| The seats' clocks alone | A lone guest could expire or revive every certificate |
| The owner's word alone takes the date back | A change that was signed offline a month ago would revive a month of certificates |
| A host that holds the owner's key signs that word unasked | Built, and taken out. For a lone host both words then come from one clock, so a machine that boots months behind would revive expired certificates. Before, such a clock was harmless |

**Cost.** After a world has stood still for over a day, certificates expire up to 64 rounds and a seal later. A checkpoint of a certified world has three more bytes, and about 40 for each seat while a leap is open.

**What is left.** Where most voters share the owner's wrong clock, as a lone host does, the date still leaps. The owner now undoes that with one command, where every certificate had to be signed again.

**Tests.** Five in [`stories/owner.rs`](../crates/core/tests/stories/owner.rs), from `a_member_that_shares_the_owners_wrong_clock_expires_no_certificate` on. One is `known_issue_a_lone_voter_that_shares…`.
The story of a world that comes to need certificates let a day pass on one clock, and now lets it pass on all.
