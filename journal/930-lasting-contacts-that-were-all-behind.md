# 930. Lasting contacts that were all behind waited for each other

**Fixed.** It was never released.

**How it showed.** Three simulated lasting contacts with no vote came back together after a minute. All three held with `lasting_contacts_silent`, beside a live world.

**Cause.** Two fixes were written apart. By [861](861-members-that-asked-no-witness.md) such a peer goes on with proofs once the others have answered and confirmed nothing for 20 s, and it told that by the cause in its status.
[842](842-contacts-that-were-said-to-disagree.md) changed that cause for witnesses that have not joined. One that knows that it is behind gives the same answer.

**Fix.** The rule in [`vetting.rs`](../crates/core/src/sync/vetting.rs) asks whether most witnesses answer, and no longer what the status says.

**Tests.** `lasting_contacts_that_come_back_together…`, which failed once the two met, and `nor_do_they_wait…` in [`old_councils.rs`](../crates/core/tests/stories/old_councils.rs).

**Cost.** None beyond that of 861.
