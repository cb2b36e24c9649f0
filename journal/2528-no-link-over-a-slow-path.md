# 2528. No link opens where a round trip takes over about 2.25 s

**Found by** an independent model that tested joining, on real daemons, in three runs of three.

**How it shows.** Two friends play with a round trip of 2.4 s. One is restarted, and both then hold for as long as the delay lasts.

**Cause.** A knock and a handshake are each forgotten after 2 s, so every answer comes too late.

**Fix.** Knocks still start afresh every 2 s, so that a healed link is as quick as before. But an answer counts for 5 s after its knock, unless that path has a connection by then, and the handshake that follows a late answer has 5 s too.
A late answer needs the same nonce, code and path as a prompt one.

**Tests.** `a_link_opens_over_a_round_trip_of_up_to_five_seconds` and `a_relayed_link_opens_over_a_slow_path`, in [the transport's tests](../crates/murmuration/src/net/tests/mod.rs).

**Still open.** A round trip of 5 s or more, which is how long a peer keeps a stranger's unfinished handshake: `known_issue_a_link_opens_over_a_longer_round_trip`. The simulator's model of a dial still gives up after 2 s.
