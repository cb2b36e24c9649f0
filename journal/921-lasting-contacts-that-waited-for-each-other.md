# 921. Lasting contacts that came back together waited for each other

A fault of [861](861-members-that-asked-no-witness.md) with [842](842-contacts-that-were-said-to-disagree.md), never released. **Fixed.** All of this is simulated.

**How it showed.** Both lasting contacts of a live world were restarted, and neither had a vote. Both held, and so would every newcomer.

**Cause.** Such a peer gives up on witnesses that answer and confirm nothing for 20 s. It read that from the cause in its status. But witnesses that know that they are behind are now reported as silent, and it waits for silent ones without limit.
Each change was right without the other.

**Fix.** It asks whether most have answered, and not what the status says.

**Test.** `lasting_contacts_that_come_back_together_do_not_wait_for_each_other` in [`rechecks.rs`](../crates/core/tests/stories/rechecks.rs), and `nor_do_they_wait…` in [`old_councils.rs`](../crates/core/tests/stories/old_councils.rs). Both fail without the fix.

**Cost.** None.
