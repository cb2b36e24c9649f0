# 882. A few keys used up the knocks at an honest host

**How it showed.** On the pretend internet, six keys named an honest host for a minute. A peer that had never reached it then did not knock there for the host's true key.

**Cause.** All keys share one allowance for a host that has never answered, and whichever asked first got each turn.

**Fix.** A key's first knock may take the host's next turn early. One turn at most is owed, so a bystander gets at most one knock more.

**Tests.** `several_keys_that_name_an_honest_host_do_not…` in [`net/tests/hostile.rs`](../crates/murmuration/src/net/tests/hostile.rs). The limits for a bystander are unchanged.
In 3,000 random schedules of 3,000 dials each, against the backoff alone, a bystander never got more than one knock beyond what the old rule allowed.

**What no design cures.** Liars with a new key for each turn still do it: `known_issue_ever_new_keys…`. Until it has knocked, a peer cannot tell the one true contact among many at a host from the false ones, nor that host from a bystander.
So with more false contacts than a bystander may get knocks, the true one waits. If its one early knock is lost, it competes with the old keys as before.
