# A host's renewal took its account

**Who found it.** An independent model that tested the fixes of the game layer.

**How it showed.** A host that renewed its own certificate played as its bare key from then on.

**The cause.** The renewal named no account, which had come to mean that the key has none.

**The fix.** It keeps the old certificate's account.

**Tests.** `a_host_renews_a_certificate_that_ends_soon_or_is_dated_ahead_although_its_world_began_open`.
