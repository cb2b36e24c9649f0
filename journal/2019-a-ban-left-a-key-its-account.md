# A ban left a key its account

**Who found it.** An independent model that followed up suspected faults.

**How it showed.** A key was banned and let in again with no account, and spent its old account's coins. It could also publish its old proof again.

**The cause.** The stream has neither bans nor certificates, and a proof has no date.

**The fix.** A session shows its certificate with the proof, and only a later one counts. Members' sessions pass the owner's signed ban on as an event, which voids the account even if the key shows nothing. Two holes are left. A cheater can show its old proof beside its new certificate: only a date in the proof can stop that, and commit 427adc4f cannot read such a certificate. And a ban that no member's session sees is not passed on.

**Tests.** `a_later_certificate_takes_a_keys_account_away_and_the_earlier_does_not_bring_it_back`, `a_ban_takes_the_account_from_a_key_that_never_shows_its_new_certificate` and, for the first hole, `known_issue_a_key_that_is_let_in_again_shows_its_old_account_with_its_new_certificate`.
