# 280. From empty rounds to a split

**How it showed.** In simulation, one member of ten had every round sealed empty: 0 of 50 calls were accepted. With three followers to accuse, it then had the nine running voters evicted in 10 s, held
the only seat, and gave two peers different events at one position.

**The cause** was a chain. A list named a parcel's version by one byte, under a salt that followed from the set's digest. The liar ground two hellos to look alike, so seats took every honest suggestion for false, and
fell back on the empty set. Empty rounds counted toward a suspect's time to answer. Followers could accuse voters. Nothing limited how many went at once.

**The fix** cuts each link.

- A version has four bytes. A suggestion's salt comes from its author's signature, and a draft's is random, so neither can be foreseen.
- Only voters judge a voter, at any size. Beyond 48 members a voter also links to the neighbours that it would have if there were no followers.
- A round that is neither empty nor full must be sealed without the suspect, late in its time. In a full mesh a suspect says hello in every round, so that there is no single round to spoil. A full pool still takes a voter's hello.
- If more seats seem silent than the council can do without, none is evicted, since some of them have just voted. At most half of the candidates go in a term.

Two cures were rejected on paper. To keep suspects' hellos in the last resort would let a liar that its friends accuse spoil the last resort too. To stop evicting once the liars could be a quorum of the rest would stop a world
whose players keep crashing from shrinking, which a story requires. So an attacker that could keep hellos out of rounds *with* parcels, term after term, could still evict in steps. We know of no way to do that short of owning the network.

**Tests.** `stories/versions.rs`, `liars_whose_victims_cannot_be_heard_do_not_get_the_council`, and the last three in `chain/roster/tests.rs`. The handover search now repeats an accusation as peers do.

**The cost.** Lists and drafts are about twice as long, and suggestions and the ledger have new formats. In a quiet world an eviction takes one more small parcel from some neighbours. A suspect in a small world sends up to 16 hellos in place of one.
A voter among many followers has up to twice as many links.
