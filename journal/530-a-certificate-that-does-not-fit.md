# 530. A certificate that does not fit

**How it showed.** In a unit test with 2,048 seats, a collector had true votes from every honest seat and made no certificate. Nine of 90 hubs lied, which is the default share. No whole world was simulated.

**Cause.** A collector took the largest sums first, and gave up if the list of signers outgrew a datagram. Liars can sign one vote with all four memories, and their hubs can list those in overlapping sums.
Every signature is true, so nobody is banned. They can do that in every attempt, and in every crew.

**Fix.** If the list is too long, the collector takes the smallest sums first. A padded sum then comes last, and a small one adds few bytes. That is no proof of a fit: the test tries five paddings, with a tenth and a quarter of liars.

**Test.** `lying_hubs_cannot_make_a_certificate_too_long`, in [`council/tally/tests.rs`](../crates/core/src/council/tally/tests.rs).

**Cost.** None unless a list is too long. The collector then checks a few more signatures.

**Open.** Honest sums can overlap too much as well. That takes about 2,048 seats of mixed memories, barely a [wary quorum](470-old-disks-in-a-larger-council.md) of them, and votes that have each been sent to several hubs, as in a stall
after a power cut: `known_issue_a_bare_wary_quorum_fits_however_its_sums_overlap`. The list fits again once more seats are back, or once repeats have taken each vote to most of the hubs, which at one hub in 2 s takes under three minutes.

**Tried, and failed.** Taking the sum with the least overlap first shortened such lists by about a twentieth, which was not enough.
