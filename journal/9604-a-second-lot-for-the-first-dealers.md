# 9604. The first list of dealers only signs a lot

**Found by** the model that built draws ([7401](7401-the-first-lottery.md)). A cheater tried moves on a copy until the first, unsigned lot gave five cheaters among 14 members four seats.

**The wrong guess** was that any cure needs a beacon. 7401 weighed a second election with the ordinary lot, which two seats in each group of three foresee, and a lot that all sign, where k cheaters choose among 2ᵏ by keeping silent. It missed that silence can void the lot.

**Fix.** From ABI 2, a list that an unsigned lot has filled deals nothing. All 12 sign the lot of a second election. If any gives no true share, the rest sign a new statement without it.
One honest signer keeps the lot secret, and k cheaters get at most k + 1 tries. To take all 12 places with a tenth of the members takes about 10¹² tries of a move.
A list of under 12 deals at once, and late applications that fill it start the same procedure. In a small world a tenth of so few is at most one.
In a large one, the first build let a cheater choose a lot under which few honest members apply, which takes about 3,000 tries. So 48 apply under an unsigned lot, and not 24, and that takes over 10¹⁰.

By arithmetic, a tenth of a large world now gets four first seats in at most 12 × 0.046%, or 0.6% of games, where it could in all.

**Cost.** Among 12 or more members that run the game, the first draw takes a second election: 3.4 s and 67 events where it took 1.8 s and 25, among 80 simulated games. Each signer that keeps silent in turn adds 5 s. Smaller worlds pay nothing.

**What stays.** Rules of ABI 1 must replay as they ran. A stall that holds up every honest signer for 5 s leaves the lot to the cheaters. The chances of an ordinary lottery are those of [6500](6500-random-numbers.md).

**Tests.** `a_cheater_that_fixes_the_first_lottery_does_not_choose_the_dealers`, which was the expected failure, and `nor_does_it_by_applying_late…`. The first now waits for the draw, and not for 20 rounds. `few_members_of_a_large_world_apply…` keeps its limits for ABI 1, and allows them for each election of ABI 2.
