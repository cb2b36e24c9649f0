# 290. The token, and a dead peer's port

**How it showed.** With real processes, another user listened on the API's port after a crash. `murmuration tail` sent it the token, with which it later read the ticket and published.

**The cause.** Clients sent the token to whoever listened at the address, and the token outlives a run.

**A first cure** locked `addresses.json` while the peer runs. That stays, but covers no client that is given the port. A new token at each start was rejected: a client that reads the file again would send the new one to the same stranger.

**The fix.** A client starts each connection with a random challenge to `/healthz`, and sends the token on that connection only if the answer is keyed by it. The answer covers the peer's port. A client that found the address in the data directory checks that too, so an answer
cannot be fetched from the peer at its new port. One that was given an address cannot, since a tunnel changes the port: that is open, as `known_issue_a_process_at_a_given_address_can_pass_the_challenge_on_to_the_peer` shows. The status page makes the challenge just before each request, since a browser does not let it choose a connection.

**Tests.** `no_command_sends_the_token_to_whoever_has_taken_a_dead_peers_port`, and one each for Python and Node.js.

**The cost.** One more round trip for each connection, which in Python and Node.js is each call. These clients refuse an older daemon. `curl` and Prometheus make no challenge.
