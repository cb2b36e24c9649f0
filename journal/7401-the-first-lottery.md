# 7401. The first lottery of dealers

**The problem.** A lot is signed by the last list of dealers ([6500](6500-random-numbers.md)). A game's first lot has no list, and neither has one after all dealers have gone. It is then a hash of the game's record, which the cheater's own move changes.
`known_issue_a_cheater_fixes_the_first_lottery` tries moves on a copy until five cheaters among 14 members get four seats. They then foresee every draw for five minutes.

**No cure was built.** Each of these was reasoned through, and only moves the choice.

| Option | What the cheater does |
|---|---|
| A second election at once, whose lot the first list signs | It fixes the first lot for two seats in each group of three, and so foresees the second. With a tenth of the members that takes about a million tries, and a move gives it 2³² |
| A lot that no move changes, such as a hash of the time | It makes identities that rank first at that time, and joins with four |
| Applicants are ranked by their signatures of the lot | It tries dealers' keys, which are not fixed beforehand |
| Any member may sign the first lot, so that no honest one is shut out | Its k members each sign or keep silent, and it chooses among 2ᵏ lots |
| Members' vote keys sign it, which are fixed beforehand | A client of one topic has no roster to check them against |
| The owner seeds it | That is sound only if the owner is there whenever all dealers have gone. Naming the voters already does as much |

A sound cure needs a value that nobody can choose or foresee, and that a topic's client can check: a threshold beacon of the world's trustees, or a verifiable delay function. Neither exists here.
A world that names its voters is not affected, since only those deal.
