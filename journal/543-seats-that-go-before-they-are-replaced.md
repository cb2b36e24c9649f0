# 543. Seats that go before others have taken over

**Open.** Both cases stop a small world until those peers are started again, or its owner recovers it. Nothing is lost. Both are simulated here.

**A founder that dies early.** A guest is `live` 33 to 64 rounds before it has a seat, and the founder is the whole council until then. Tests used to kill it in that time, and were changed to wait for the seats.

**All but one of three or more that quit together** need 6 to 10 s, where others need 2, and stop the world if they are killed sooner. [Letting the clocks jump](123-quitting-among-friends.md) for them failed when the last seat then lost its log,
and those cases were dropped from the story of quitting.

**Tests.** `known_issue_guests_that_are_live_but_not_yet_seated_cannot_go_on_without_the_founder` and `known_issue_all_but_one_of_three_or_more_take_over_three_seconds_to_quit`, in [`stories/waiting.rs`](../crates/core/tests/stories/waiting.rs).
