# 363. Every disk that had an event goes back

**Open, and no fix is possible.** If every seat that signed a round goes back to before it, and no peer that knows of it is heard, the round is sealed anew and its accepted events are lost.

Each disk in reach is then as it would be after a power cut at the time of the backups, and a world must go on after one of those. [The guarantees](../docs/proof.md#the-exact-bound) have the argument.
Only state that does not go back can tell: a watermark until the next reboot, or a counter file. Either can stop the world, and neither brings the event back.

A virtual machine that is resumed with an old copy of its memory needs no quorum to go back: its watermark and its nonce go back too, and it counts as a liar. If it is shown a vote that it has forgotten, [it notices](471-a-resumed-machine-is-shown-its-own-votes.md).
Otherwise no design can. Let A and B seal a round while C is cut off, then cut A off, and resume B from before that round. B and C have just the memory, timers and messages that they would have if B had been frozen at that moment and A had died.
Three seats must go on after one death and one pause, so they go on here. Waiting for every seat after a jump of the clock would not do, since a resumed machine's clocks need not jump. Only the hypervisor knows.
`known_issue_a_machine_that_is_resumed_with_its_old_memory_loses_an_event` shows that.

**The fuzzer** excuses a wrong answer in a small council only if old disks, with empty ones and liars, are a whole quorum. Empty disks alone used to be an excuse, and no longer are.

**Test.** `old_copies::known_issue_an_event_is_lost_if_every_disk_that_had_it_goes_back`.

**A change that we did not take.** In one run every disk went back, seats locked on two sets in one attempt, and the world stuck. Letting a lock yield to a certificate of its own attempt would end that, and changes nothing within the bound.
But a seat that yields may be the last that holds a sealed set. A stall that the owner can end is better than that loss.
