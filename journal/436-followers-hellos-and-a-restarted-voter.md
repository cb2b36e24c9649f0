# 436. Followers' hellos kept a restarted voter from publishing

**How it showed.** In simulation, a guest of four named voters made up some hundreds of followers, which said two-faced hellos in every round. A voter that restarted was still `catching_up` 14 s later, when the run ended.

**The cause.** In a contested round with over 128 hellos, [seats leave out all but those of suspected voters](281-hellos-in-many-versions.md). Followers counted toward that crowd, though any number of them may lie.

**The fix.** Voters' hellos are left out only if they are a crowd by themselves. A world with no followers behaves as before.

**Test.** `a_crowd_of_followers_hellos_does_not_keep_a_restarted_voter_from_publishing`.

**The cost.** None was seen. Such a gang still keeps honest followers' hellos out, and over 128 lying voters those of other voters until they are suspected.
