# 1480. A full gateway, and two faults of clients that stay

**The problem.** A gateway served whoever came first. A stranger with 32 addresses could hold all 2,048 connections, and so could one subscriber with an IPv6 /48.
Anyone with a link could take the whole uplink from a single address, with 64 followers of the whole stream.

| Option | Against it |
|---|---|
| A lower limit for each address | It shuts out players who share a carrier's address, even at an empty gateway, and only raises the 32 |
| Drop the oldest connection, or one by lot | A stranger who keeps dialling then drops every player in turn |
| Proof of work | A phone pays more for it than an attacker does |
| **When full, the network that has most gives up its newest client** | Players behind a carrier's address can be cut down to an equal part, and must move to their standbys |

Only the last was built. One function decides for both listening sockets, the gateway's connections and its uplink. A network gives way only if it keeps as much as the newcomer's then has, so two never take turns.
To shut out a player with an address of its own now takes about as many networks as the gateway has places.

The story for it has three strangers: 32 addresses, one /48, and 64 followers at 200 kB/s. The first two passed at once. In the third the player was let in, and had not joined after 16 s.
Followers were dropped only above the whole budget, and their estimate left out each round's packet header, so new rounds took everything and nothing was left for a checkpoint.
Followers are now kept under 90%, with the header counted. The two changes were not tried apart.

## What stays

Each has a test in `crates/client/tests/stories/known_issues.rs`.

| Fault | Cure that was weighed | Why not |
|---|---|---|
| A founder that was once the only voter can mislead a client whose link is from then | Ask the standby for its handovers too, and stop if the two differ | Such a link names only the founder's gateway, which names the standby. The founder is usually the link's issuer and the page's server too, whom a client must trust anyway |
| A retry from another visit doubles an event once all clients have used 65,536 more keys | Sign every keyed event as if it had first been tried ten minutes ago | The ledger would void all of them whenever it had forgotten any key, so a stranger with 109 events a second could stop every keyed call |
| The same | Room for ten minutes of a full world | 24 MB in each checkpoint ([1360](1360-events-of-clients.md)) |

What is still open has an expected failure, `known_issue_a_founder_that_was_the_only_voter_misleads_a_client_with_a_link_from_then`.
