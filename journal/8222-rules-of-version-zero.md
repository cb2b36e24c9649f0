# 8222. Rules of version 0 look as if they had not loaded

**Found by** an independent model that tested the clients.

**How it showed.** With Rust rules whose `VERSION` is 0, Python showed an empty state, and JavaScript's prediction froze.

**Cause and fix.** Both took version 0 for "not loaded". They now go by the `loaded` news.

**Test.** `test_rules_of_version_zero_have_a_state`.
