# 1012. Rate limits that were never reviewed

**Fixed.** No answer was wrong. Found by reading, and shown in simulation.

**How it showed.** 20,000 holders of the invite each pinged a peer once, over 100 s. A newcomer that was waiting for its contact, and a peer whose history the owner had given up, each kept an entry for every key: about 60 bytes each.

**Cause.** Paid debts were dropped in the upkeep of the links. A peer with no ledger has no links, and one that has stopped does no upkeep, but both still answer.

**Fix.** A table of debts also drops the paid ones itself, once it has twice as many entries as it last kept, and 256 more. A debt is paid within 3 s.

**Tests.** The two that end in `forgets_who_has_called`, in [`bounds.rs`](../crates/core/tests/stories/bounds.rs).

**Cost.** None: a paid debt and an absent one have the same effect.
