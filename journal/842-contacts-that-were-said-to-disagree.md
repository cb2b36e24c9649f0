# 842. Contacts that had not joined were said to disagree

**Fixed.** The wait itself is [330](330-witnesses-that-wait-for-each-other.md).

**How it showed.** On the fuzzer's seeds 4930861, 4931088 and 4931203, simulated newcomers held with `contacts_disagree`, in worlds with one history and no liar.

**Cause.** They had a checkpoint already, and had then been given each other as contacts. A witness that has not joined answers, but confirms nothing. After 20 s of such answers a peer said that its contacts disagreed.

**Fix.** It says that only if most of them have joined. Otherwise it says `contacts_silent`, which asks for contacts that run and have joined, or `lasting_contacts_silent`.

**Test.** `contacts_that_have_not_joined_are_not_said_to_disagree` in [`stories/old_councils.rs`](../crates/core/tests/stories/old_councils.rs).

**Cost.** None. Only the status changes, once [921](921-lasting-contacts-that-waited-for-each-other.md) is fixed.
