# 126. The last to quit, one way to ask a router, and the upload limit

Three things that a few friends meet on their first evening were still wrong after [121](121-tickets.md) and [123](123-quitting-among-friends.md).

## When all but one quit

They took 6 to 10 s, and cutting that short stopped the world. They stayed because a lone seat that loses its log needs the owner, and
`two_of_three_quit_while_the_third_loses_its_log` loses it up to 2 s after they quit. Simulated, over eight moments in a term:

| Option | Gone after | That story |
|---|---|---|
| The leavers ask for the jump, as they do when two or more stay (123) | 1.7 s | Fails |
| The same, after listening for twice as long | 2.9 to 3.0 s | Fails. A peer that has just restarted is not heard at once, and its last heartbeat still says that it can vote |
| The seat that stays asks, as soon as it sees the leaves sealed | 1.8 to 2.0 s | Fails at 2 s, when the handover is already made |
| The same, after 3 and after 5 rounds | 2.1 to 2.5 s | Fails at 2 s |
| **The same, after 8 rounds** | 2.6 to 2.8 s | Passes |

What matters is who asks. Leavers can only fail to hear bad news, but a seat with no log cannot publish, so they then stay their full time. The 8 rounds are the longest wait
that leaves a margin under 3 s, and we chose them knowing the story's 2 s.

**The price:** the last seat used to survive the loss of its log for some seconds more, and now does so only until it has asked, about 2.2 s after the others quit. No design can have the leavers both gone and voting.

Real release builds on loopback, from SIGTERM to the last exit, five runs each: 2.34 to 2.54 s for 2 of 3, 3 of 4 and 7 of 8, and 1.42 s for 1 of 3. The one that stayed then published each time.
The simulated figures are from `cargo test -p murmuration-core --test stories some_of_up -- --nocapture`. A council of more than eight, or one that bears a liar, still takes 6 to 10 s.

## Asking the router

Hosts asked with `igd-next`, and other peers with `portmapper`, which had its own copy of that. So a router with only NAT-PMP served a guest and not a host.

| Option | |
|---|---|
| `portmapper` for all | It takes no outside port from its caller, so under UPnP a host's tickets would stop working at each restart. It does not say why it failed |
| `igd-next` for all | The least code, but guests behind a router without UPnP would go back to relays |
| **One request for all: UPnP by `igd-next`, or else NAT-PMP by `crab_nat`** | Kept. Each library speaks one protocol and keeps no state |
| The same with PCP | A mapping can be renewed only with the nonce that made it, which a restarted host would have to store. Rejected on paper |

A router that speaks PCP and neither of the others now grants nothing. The peer has 148 crates in `cargo tree -p murmuration-peer -e normal`; [108](108-no-hidden-server.md) counted 196.

Real peers behind miniupnpd, `scripts/home-routers --peers 20 --rate 100 --seconds 30`, one run each. Neither had a violation, a miss or a wrong contact.

| `--forwarding` | The relays' share of all bytes | In 108 |
|---|---|---|
| `upnp` | 4.2% | 5.0% |
| `nat-pmp` | 4.3% | 5.3%, by PCP |

`scripts/friends` now also has a host behind NAT-PMP, whose first ticket works after a restart. No router that is sold has been tried.

## The upload limit

Nothing had tested it. `crates/murmuration/tests/upload_limit.rs` counts the bytes that leave real sockets. In kB/s, one run before and the worse of two after:

| A peer with a limit of | While | Before | After | Peers with no limit, after |
|---|---|---|---|---|
| 0 | A newcomer fetches a snapshot of 16 MiB | 1,140 | 12 | 1,400 to 1,960 |
| 50 | The same | 1,152 | 52 | |
| 0 | Two others publish 200 kB/s | 28 | 25 | 400 to 415 |

The limit had governed relaying alone, and history went at half of the line. A limited peer also kept probing a line that it may not use.

At a limit of 0 a peer still serves 5 kB/s when asked. Refusing would be simpler, but in a world of two it may hold the only copy of what the other needs before anything can be sealed.
The test first allowed 25 kB/s for a peer's own votes, heartbeats and acknowledgements. That is just what they take, so it now allows 40.
