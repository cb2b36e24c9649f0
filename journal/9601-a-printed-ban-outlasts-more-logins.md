# 9601. A printed ban outlasts 4,096 logins

**Found by** an independent model that tested bans ([2524](2524-a-ban-that-other-logins-outdate.md)). A ban from `--print` was refused once 64 other players had used later certificates.

**Cause.** The ledger remembered 64 dates, and took the earliest of them for every other player's, even before it had forgotten any.

**Fix.** From version 4 it remembers 4,096, and the latest date that it has really forgotten. That date also spares each client's event a walk of the list. A world that moves on from version 3 starts with the old bound.

**No bounded list cures it.** Two worlds that differ only in whether this player was among the later logins must answer differently, or else one confirms a ban that does nothing ([2405](2405-a-ban-that-is-older-than-the-certificate.md)). So an exact answer takes an entry for every player. Past the limit the refusal says that the player *may* have a later certificate, and gives the date to sign through.

**Cost.** Up to 156 kB of each checkpoint, in a world that has seen that many certificates.

**Tests.** `a_ban_is_taken_although_64_others_have_used_later_certificates`, which was the expected failure, `no_version_forgets_how_late…` and `known_issue_a_ban_must_be_signed_again_after_4097…`.
