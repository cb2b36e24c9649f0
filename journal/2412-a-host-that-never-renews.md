# 2412. A host did not renew its own certificate

**How it showed.** An independent model that followed up suspected faults found it, on real daemons. The host of a world that had come to need certificates exited after 90 days, with the owner's key in its folder. An independent model that checked a recorded load against the promises found that a host also kept one that it had signed on a clock that was far ahead.

**Cause.** Renewal went by the founding's settings, and looked only at the expiry.

**Fix.** A host with the owner's key renews any certificate of its own that ends within 30 days, or is dated over a day ahead.

**Test.** `a_host_renews_a_certificate…` in the library's `tickets.rs`.

**Cost.** None.

**Attacks.** An independent model that tested these fixes on real daemons found that the renewal dropped the host's account, and that a clock two years behind replaced a good certificate with an expired one. It now keeps the account, and does not believe a clock that reads earlier than the owner's key was saved.
