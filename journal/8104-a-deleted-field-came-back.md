# 8104. Any patch brought back a deleted field

**Found by** two independent models that tested games. A prize that a rule had deleted was paid again after a patch that changed one message.

**Cause.** The migration took every absent field for a new one.

**Fix.** A manifest of ABI 2 lists its fields, and the record keeps that list, since a rescue may have lost the module. The next migration is told which of them are deleted. A module of ABI 1 has no list, so the trial asks it for its initial values, and refuses a patch that would revive one. A migration can then say `this.prize = old.prize`.

**Tests.** `a_field_that_a_rule_has_deleted_stays_deleted` and `under_abi_1_a_deleted_field_or_a_reshaped_array_needs_the_owners_consent`.
