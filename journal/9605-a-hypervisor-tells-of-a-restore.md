# 9605. A hypervisor can tell a peer that it was restored

**Found by** the models that wrote [363](363-every-disk-that-had-an-event-goes-back.md) and [800](800-a-resumed-follower-denied-its-calls.md), in simulation.

**How it showed.** A virtual machine that was resumed with old memory voted again in rounds that it had forgotten, and denied calls that it had had delivered.

**Cause.** Its nonce and its watermark went back with it. Both entries show that nothing inside the machine can tell, and say that only the hypervisor knows. Neither asked it.

**Fix.** Linux has a VMClock device, `/dev/vmclock0`, whose generation count the hypervisor changes at each restore. Where a peer can read that, the driver does so before each turn.
On a change the peer becomes another run, as after a reboot: its open calls are unknown, and its votes are doubtful until a new nonce is sealed. The watermark's file holds the count too, so a peer that starts after the restore is not vouched for.

The older ACPI generation ID was passed over, since Linux uses it only to reseed its generator and does not show it to programs.

**Cost.** One read of the device in each turn, only on machines that have it. A harmless restore counts as a reboot.

**What stays.** Other hypervisors and systems, and a device that the peer's user may not read. A snapshot in the middle of a turn is noticed only at the next, so the rest of that turn still runs on the old memory.

**Tests.** **No hypervisor was used.** A file with the kernel's layout stands in for the device in `a_machine_that_its_hypervisor_has_restored…`, on real peers, and in `a_watermark_from_before_a_restore…`.
In simulation, the three stories of the expected failures pass if the peer is told: `a_machine_whose_hypervisor_tells_of_its_restore…` and `nor_does_it_refuse_or_deny_a_delivered_call`.
