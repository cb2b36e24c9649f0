# 437. Strangers that claim to have history

**How it showed.** In simulation, a member that had been away for 10 s was still replaying a minute after it returned. A hundred new keys a second told it that they were ahead, near and on fast lines, and served nothing.
It was first seen with 200 such keys added to the hostile member's test. It was not tried with real peers, where each key costs a handshake.

**The cause.** A peer asks the 16 links that seem best, whoever they are. It drops a server that fails, but keys cost nothing, and a stranger takes the oldest stranger's place.
A fixed set of 120 silent keys that claimed no short round trip cost only 5 s.

**Still open.** To rank links that are not on the peer's roster last, in `Catchup::sources`, makes the test pass. That also changes whom honest peers ask after churn, and it has not been through the lab's scenarios yet.
It would not cover made-up followers, nor strangers that sway the median of the heads.

**Test.** `known_issue_strangers_that_claim_to_have_history_keep_a_member_from_catching_up`.
