# 288. Suggestions without end

**How it showed.** In simulation, one of two seats made the other keep 67 MiB of suggestions. One liar of twelve added 0.3 MB a second at every peer while the world held.

**The cause.** No limit of the pool applied to suggestions, and each one, or a round's age, made later attempts believable.

**A first cure was wrong.** It took only two parts of a suggestion from the fifth attempt on, which only slowed the growth. It would also have dropped an honest suggestion: a seat that is locked on a draft lists that whole set in any attempt.

**The fix.** A seat takes none past eight attempts after its own. Any peer keeps an author's latest three for a round, 40 in all, and 40 of the sets that they list.

**Tests.** The two about suggestions in `stories/costs.rs`, and `a_peer_keeps_only_so_many_suggestions_however_many_attempts_there_are`.

**The cost.** The bound is loose: about 10 MB for one liar that fills all 32 open rounds, by arithmetic.
