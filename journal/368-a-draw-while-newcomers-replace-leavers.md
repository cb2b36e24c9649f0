# 368. A draw while newcomers replace leavers

**How it showed.** By calculation: if 4,000 of 10,000 members are replaced in one term, the council bore 352 liars, and one draw seated more with a chance of 0.21. No split was run.

**Cause.** A ceiling kept f from rising until the census saw growth or an eviction. The census counts voters, but seats are drawn from those that are ready, and liars can be ready at once.

**Fix.** The ceiling is dropped while any voter is not ready.

**Test.** `census::tests::a_council_that_is_drawn_while_newcomers_replace_leavers…`.

**Cost.** Polite leaves can then raise f, and so the quorum. It changes how sealed rounds are applied.
