# A roll call took refusals for silence

**Found by** an independent model that tested the disk and the operator's tools, on real daemons.

**How it showed.** The owner's old folder had no certificate, so the survivor turned it away. The recovery kept 1 of 21 accepted events.

**Cause.** A refusal was only logged, and the roll listed that peer as missing.

**Fix.** As in [2314](2314-a-banned-peer-ran-on.md), the core is told of refusals, and takes no recovery within a minute of one, unless the owner names that peer.

**A sibling.** A second independent model lost the same events to a survivor of the earlier link protocol. Such a peer now counts as one that refuses.

**Test.** `roll_calls::a_peer_that_is_turned_away_says_so_and_neither_advises_nor_takes_a_recovery`.
