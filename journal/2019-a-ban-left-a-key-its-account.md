# A ban left a key its account

**Who found it.** An independent model that followed up suspected faults.

**How it showed.** A key was banned and let in again with no account, and spent its old account's coins. It could also publish its old proof again.

**The cause.** The stream has neither bans nor certificates, and a proof has no date.

**The fix.** A session shows its certificate with the proof, and only a later one counts. Members' sessions pass the owner's signed ban on as an event, which voids the account even if the key shows nothing. Two holes are left. A cheater can show its old proof beside its new certificate: only a date in the proof can stop that, and commit 427adc4f cannot read such a certificate. And a ban that no member's session sees is not passed on.

These cures for the first hole were reasoned through and not built:

| Cure | Why not |
|---|---|
| Add a date to the proof | 427adc4f refuses a certificate's text with any further byte. An owner who upgraded would lock out the players who had not |
| Sign the certificate's date, and do not store it | `account_of` has no certificate, so games that call it, and all sessions of 427adc4f, would find no account |
| Date proofs only in ledger version 2, or only after a ban | The owner certifies with no peer, and the world's settings tell neither |
| Refuse a proof that a ban has voided | A key that is let in again for the same account gets the very same proof, and would lose its account |

A certificate's signed bytes are the same whether or not it names an account. So for certificates that are already issued, the cheater's event is exactly that of an honest player, and no rule can tell them apart.

**Tests.** `a_later_certificate_takes_a_keys_account_away_and_the_earlier_does_not_bring_it_back`, `a_ban_takes_the_account_from_a_key_that_never_shows_its_new_certificate` and `a_key_that_is_let_in_again_cannot_show_its_old_account_with_its_new_certificate`.

**The first hole was closed later,** once earlier releases could no longer play along. A proof's signed name now ends in its certificate's date, and counts only beside that certificate. An undated proof still names a key's first account, or renews the same one. So the hole is left only for a key with such a proof that had never shown it before its ban: `known_issue_a_key_that_never_showed_its_undated_proof_shows_it_after_a_ban`.
