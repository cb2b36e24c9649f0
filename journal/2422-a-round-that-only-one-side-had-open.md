# 2422. After a cut, a round that only one side had open delayed the world

**How it showed.** [1420](1420-the-burst-after-a-hold.md) left it: in `heal-split`, peers were sometimes live only 3.9 s after the heal, where 3 are allowed. At `427adc4f` that was so on 3 of the seeds 1 to 8. Ledger version 2 gives every run other hashes, and the gate then met it on the test's own seed. All runs are simulated.

**Cause.** One half was a round ahead, and so had parcels for a round that the other half opened only after the heal. That half took the round for part of a lull, and did not vote on it until events came again. Only then did the first attempt fail.

**Fix.** While a peer of a large council seals the rounds that were open in a hold, it postpones no round.

**A wrong guess.** That the postponed rounds were the old ones. Voting on any that had ended over 3 s ago left the runs exactly as they were.

**Test.** `heal-split` in the lab's list of known cases. Seeds 1 and 7 had failed, and peers are now live there after 2.5 and 2.6 s.

**Cost.** For about two seconds after a hold, empty rounds take a vote each. On seed 3, a few deliveries were late for 5.3 s.
