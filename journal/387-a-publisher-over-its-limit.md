# 387. A publisher that offered more than its limit got almost nothing

**How it showed.** One of four offered three times its limit, and had 0 to 3% of its calls accepted, where a third is right (simulated and real).

**Cause.** It went by the ledger's count of its usage, which lacks the parcels in flight. So a parcel was void, and all after it too. Void parcels count as usage, and it stamped them again as soon as one event fitted.

**Fix.** It counts what it has stamped, and stops at the limit. A real run then had 34% accepted.

**Cost.** Parcels that were never sealed count too, so a peer with many late parcels gets less than its limit.

**Test.** `a_publisher_that_offers_more_than_its_limit_gets_its_limit`, among the lab's tests.
