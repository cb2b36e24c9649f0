# 1200. Checking a certificate

**The problem.** Every member checks ten proofs a second, and a seat ten certificates of prevotes besides. With 1,201 signers one check took 2,112 µs, of which 1,350 went on adding up the signers' keys.
The floor is one product of two pairings and a hash to the curve, about 750 µs. All times here are real, on one core of a shared AMD EPYC.

| Option | By itself | |
|---|---|---|
| Add the keys in one batch, with one shared inversion | 750 µs for 1,200 keys, where it was 1,350 | Kept |
| Start from the last certificate's sum of keys, and add or take away the difference | The same near seats sign most rounds, so few keys change. The cost follows the difference, and is never above the row before | Kept, in `signed_last.rs` |
| One Miller loop for both pairings | 748 µs, where it was 813 | Kept |
| One signature for a round's prevote and an earlier round's precommit | Not built. Seats get certificates at different times, so they would sign different pairs, and each pair in a sum costs a pairing. Making them wait for one pair adds up to a round | |
| A lot that cannot be ground, and so 1,024 seats | See [1281](1281-hubs-a-few-at-a-time.md) | |

Together with [1201](1201-fewer-sums.md), the simulator charges BLS at 8.3, 3.8 and 1.7% of a core for a hub, a seat and a member among 10,000. Before, it was 14.8, 6.3 and 3.0% among 3,000, with a council of the same size.
