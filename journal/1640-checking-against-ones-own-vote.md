# 1640. Checking a certificate against one's own vote

**The problem.** BLS is about a third of a seat's processor time. A seat hashes a statement to the curve to sign it, and again to check its certificate ([1221](1221-where-a-peers-time-goes.md)).

| Option | Result |
|---|---|
| Remember the hashed point H | Not built. `blst` gives it out only through unsafe calls, which this crate forbids |
| Precompute the generator's lines for the Miller loop | Not built, for the same reason |
| Check two certificates in one product of pairings | Not built. One would have to wait for the other |
| **Remember the vote x·H, and use the seat's key x·G in place of the generator** | Chosen |

The check becomes e(sum, x·G) = e(x·H, keys), which is the usual equation with both sides raised to x. The groups' order is prime and x is not zero, so the verdict is the same.
The sum's subgroup is still checked. If the seat has not signed every message in the sum, it uses the usual equation. The tests compare both on every sum that they try, with cancelling keys too.

These are medians of 201 in µs, from one real run of `print_how_long_signatures_take` on a busy AMD EPYC.

| Signers | Before | After voting |
|---|---|---|
| 1 | 955 | 883 |
| 130 | 1,051 | 991 |
| 1,201 | 1,839 | 1,776 |

At 20 checks a second that works out to 0.13% of a core, or about a hundredth of a seat's time. It was not measured in a swarm. A member with no seat gains nothing.
