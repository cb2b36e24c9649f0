# 9606. A name's untried address, and a checkpoint's limits

**A newcomer could stop at a name's first address.** The model that fixed [3021](3021-a-names-second-address.md) found it by reading. The driver believed refusals once every address that had had a turn had refused, so another peer at the first could end the newcomer before the second was tried.
The look-up now tells the driver of all the addresses at once. `the_addresses_of_a_name_take_turns…` checks that, and `a_newcomer_waits_for_its_contacts_silent_address…` checks what the driver does with them. The race itself was never reproduced.

**A forged checkpoint could lift bounds.** A search found it ([1014](1014-a-search-for-remote-panics.md)). The capacity and the times that it names had since been checked, but a publisher's bytes and parcels for each round had not, and they size the pools.
They must now be no more than the owner's settings give. The test is `so_is_one_that_lifts_a_publishers_limits`.
