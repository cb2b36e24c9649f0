# 8111. A patch was reported as taken although a topic had refused it

**Found by** an independent model that tested the game layer. A hand began at one table between the trial and the activation, and that table's migration refused.

**Cause.** The owner's peer heard only its own topic.

**Fix.** An activation is settled once every topic has had it, by the module that each then runs. The answer lists both kinds. A page sees only one topic, so the topics cannot refuse together.

Another model found the same mistake in a rescue. Its first event takes effect in all of a member's topics, so it was settled, and 79 of 1,024 topics never got theirs. It is now settled once all are accepted.

**Tests.** `the_outcome_says_which_topics_have_taken_a_patch` and `a_rescue_is_settled_only_once_every_topic_has_its_event`.
