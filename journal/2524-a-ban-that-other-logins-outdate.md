# 2524. Other players' logins have a right ban refused

**Found by** an independent model that tested the fixes to bans, on real daemons, in two runs of two.

**How it shows.** A ban that was signed with `--print` on a right clock is refused once 64 other players have used later certificates. Signing it again, as the refusal advises, works.

**Cause.** It came with [2405](2405-a-ban-that-is-older-than-the-certificate.md). The ledger remembers the 64 latest certificates, and takes the earliest of those dates for any other player's.

**Still open.** That fix stays, since a confirmed ban that does nothing is worse. Remembering every player's date would add 40 bytes to each checkpoint for every client that has ever published.

**Test.** `known_issue_a_ban_that_was_signed_before_64…` in [`dates.rs`](../crates/core/tests/stories/dates.rs).
