# 2420. A client's certificate never moved the date

**How it showed.** An independent model that checked a recorded load against the promises found it, on real daemons. After ten days off, a client with a certificate for one day still published, beside one that had just been certified.

**Cause.** Only members' certificates told the ledger their dates.

**Fix.** From ledger version 2, so does that of any client whose event counts. A jump of over a day needs most seats, as always.

**Test.** `a_clients_new_certificate_moves_the_date…` in [`clients.rs`](../crates/core/tests/stories/clients.rs).

**Cost.** None.
