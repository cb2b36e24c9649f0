# 8110. `game activate` sent the owner's secret key

**Found by** two independent models that tested the guards. A relay before a guest's peer saw the key, and could then change the world's settings.

**Cause.** The peer chose the terms and signed them, and the command took any address on loopback for the owner's own machine.

**Fix.** The command signs a request to try the module. The peer answers with a draft, and the command checks and signs that and the module's offer. It refuses another module or world, a serial number that would block later patches, and a rescue that was not asked for. The route still takes `owner_key` from a program that runs beside its own peer.

**Cost.** The module is uploaded twice, and the command needs a peer of this release.

**Limit.** The owner still trusts that peer's trial. In a world that was founded with no module, a lying peer can also pass a patch off as the first module, which then takes effect at an earlier position.

**Tests.** `the_owner_patches_through_a_guest_that_never_sees_its_key_and_cannot_write_to_its_terminal` and `the_owner_signs_only_what_it_has_asked_for`.
