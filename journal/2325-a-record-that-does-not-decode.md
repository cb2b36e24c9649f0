# A record that did not decode had sound history set aside

**Found by** an independent model that checked clients' records under load, by reading the code.

**Cause.** A read took any record that it could not decode for damage, even one with a true checksum. A fault of the decoder would thus have made every peer drop the same history.

**Fix.** Such a record fails its read alone.

**Test.** `a_record_with_a_true_checksum_that_does_not_decode_fails_its_read_and_sets_nothing_aside`.
