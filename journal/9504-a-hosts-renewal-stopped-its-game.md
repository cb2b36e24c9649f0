# 9504. A host's renewal stopped its game

**Found by** an independent model that followed up suspected faults ([8702](8702-games-and-clients-that-wait-for-good.md)).

**Cause.** A host that renewed its own certificate copied the old proof of its account. Games take a proof only with the certificate of its date.

**Fix.** The host signs the account again. A stored certificate whose two dates differ is renewed at the next start.

**Test.** `a_host_with_an_account_plays_on_once_it_has_renewed_its_certificate`.
`a_host_renews_a_certificate_that_ends_soon…` had demanded the copied proof, and went on passing whenever both fell in one millisecond. It now demands the same name under the new date, and has the stored case too.
