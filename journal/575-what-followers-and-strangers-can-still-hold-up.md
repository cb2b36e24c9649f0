# 575. What followers and strangers can still hold up

**Open.** Both cost time alone, and both are simulated. No cure was tried.

**A restarted follower among a gang.** [436](436-followers-hellos-and-a-restarted-voter.md) spares voters only. A guest made up some 250 followers that said two-faced hellos, and an honest follower that restarted was `catching_up` for over 30 s.
It went on once evictions had left fewer than 128 of them, and these sent no heartbeats. Nothing tells its hello from theirs before the second versions have been fetched.

**A member whose voters have all gone.** [437](437-strangers-that-claim-to-have-history.md) and [481](481-strangers-that-stall-a-replay.md) prefer the voters of the peer's own roster. Whoever has joined since is a stranger to it, even its contact.
Among a hundred new keys a second that claimed to have history, it was not live after 90 s. Without them it took 5.5 s, and a newcomer among them took 3.5 s, since that goes by its contacts.
A member could do the same while it hears none of its voters.

**Tests.** `known_issue_a_crowd_of_followers_hellos_keeps_a_restarted_follower_from_publishing` in [`stories/ghosts.rs`](../crates/core/tests/stories/ghosts.rs), and
`known_issue_strangers_stall_the_replay_of_a_member_whose_voters_have_all_gone` in [`stories/crowds.rs`](../crates/core/tests/stories/crowds.rs).
