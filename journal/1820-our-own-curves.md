# 1820. Our own arithmetic for AVX-512, built and not used

**The problem.** Among 84 real peers with hubs, BLS took 21% of a peer's time and Ed25519 14%. Both libraries are near the floor of the instructions that they use.
But AVX-512 IFMA multiplies eight pairs of 52-bit numbers at once, and this AMD EPYC does one such instruction in 0.134 ns. A product of two pairings needs about 900,000, so its roofline is 120 µs.

**What was built** was a crate, `crates/curves`. It was never merged, and its code is lost.

- Ed25519's batch equation has a point in each lane of a vector, and decompresses eight points at once.
- The pairing has one of the six coefficients of Fp12 in each lane. Its limbs have 35 bits to spare, so a sum of products is reduced once.
- Either only confirms. Whatever it does not confirm goes to the library, so no processor refuses what another accepts.
- Tests compare the fields with big integers, the sums with `curve25519-dalek`, and the pairing's value with `blst`'s.

These are real medians of 201, in µs for each signature of 340 bytes. The machine was busy, and runs differed by up to a half.

| Signatures in a batch | 1 | 2 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|---|
| `curve25519-dalek` 4.1, with AVX2 | 52 | 36 | 26 | 22 | 21 | 22 |
| Ours | 52 | 27 | 18 | 12 | 10 | 7 |

Checking a sum of one signer took 395 to 470 µs after voting, where [1640](1640-checking-against-ones-own-vote.md) measured 883 on another day.
Side by side in one swarm, by [the method of 1821](1821-many-small-cuts.md), **a peer took 15.4 ± 0.4% less time**.

**Why it is not used.** It would decide which signatures are valid, with arithmetic that nobody outside has reviewed, and on some processors only. The project builds on well-kept libraries.
Most home machines lack IFMA, and so did the machine on which the roles were measured. The library's own AVX-512 backend gives a quarter of the gain.

**Wrong guesses.** Counting instructions promised 3 µs for a signature in a batch of 16, and 155 µs for the pairings. Carries, copies and hashing about doubled both.
A batch also pays for 252 doublings whatever its size, so small ones gain little.
