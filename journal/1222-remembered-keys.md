# 1222. Publishers' keys, remembered decompressed

**The problem.** After BLS, checking publishers' signatures is a peer's largest cost: 12 to 16% of its time in [the profiles](1221-where-a-peers-time-goes.md). Every member must go on checking each one.

These are µs for each signature of 340 bytes, the best of 300 on a busy AMD EPYC. A second run differed by up to a third.

| Signatures in a batch | 2 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|
| One by one | 41 | 39 | 42 | 41 | 37 |
| `ed25519-zebra`'s batch, as before | 33 | 24 | 23 | 23 | 21 |
| The same equation, written here | 33 | 26 | 22 | 22 | 20 |
| **With the keys remembered** | 29 | 20 | 18 | 18 | 15 |
| `curve25519-dalek` 5.1 with AVX-512, keys not remembered | 22 | 18 | 16 | 17 | 16 |
| With both | 17 | 14 | 12 | 12 | 12 |

Remembering the keys saves a fifth. What is left is close to the floor for AVX2: one square root for R, about 80 additions, and SHA-512.
The price is that the batch equation is now ours, and peers must never disagree on a signature. A batch that fails is checked again one by one, so only a wrong acceptance could matter.
A test compares it with the library's single check on 1,568 signatures with small orders, odd encodings and unreduced scalars.

**Not used.**
- AVX-512 would save another third. It needs a compiler flag that a game's build would lack, and until 5.1.0 it gave wrong points for some inputs. Two peers with different processors would then split. Version 5.1 without it was no faster than 4.1.
- Larger batches would save a sixth at most, and would delay relaying.
- Trusting a proof in place of the signatures would give up "only if broadcast" under any number of liars.
