# A cached total of constants gave two states

**Found by** an independent model that tested the fix of [2113](2113-a-cached-property.md) on real peers. A rule stored some constants and read a cached total of their cached prices. Only a program that had not read the total before stored those prices.

**The cause.** Computing the total read the records that the rule had just stored, and a cached total did not.

**The fix.** The first read of a cached value in a rule also reads the cached properties from which it was computed.

**The test.** `test_a_total_of_stored_constants_caches_alike_in_each_program`.
