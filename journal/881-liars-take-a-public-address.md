# 881. Two liars took a public peer's address away

**How it showed.** On the pretend internet of the transport's tests, two members told a peer with a public address that they saw it elsewhere. They outvoted its one honest witness, and it gave out a bystander's address.

**Cause.** The majority decided both the address and whether to take a relay.

**Fix.** Once any witness outside has seen a peer at its own public address, its contact keeps that address until the machine has another. The majority still decides whether it takes a relay. So one of the two works, whichever side lies.

**Wrong guess.** That one such witness should settle the matter. Some providers use public addresses behind NAT, and one liar could then take such a peer's relay away.

**Tests.** `members_on_two_hosts_cannot_take_the_address…` and `a_liar_that_confirms_the_inside_address…` in [`net/tests/hostile.rs`](../crates/murmuration/src/net/tests/hostile.rs).

**Cost.** One liar can make a peer that has a public address behind NAT give that out, until it restarts. So can an honest member behind the same NAT. Other peers behind NAT then reach it only through its relay.

**Open.** A peer behind NAT, or one that has met only liars, still goes by the majority, and is reached through its relay. To test an address would not help: liars can forward all that comes to it, just as a router does, and stop later.
`known_issue_a_peer_behind_nat_takes_the_address…` and `known_issue_a_public_peer_that_has_met_only_liars…` show both cases, and that the peer is still reached.
