# 290. The token, and a dead peer's port

**How it showed.** With real processes, another user listened on the API's port after a crash. `murmuration tail` sent it the token, with which it later read the ticket and published.

**The cause.** Clients sent the token to whoever listened at the address, and the token outlives a run.

**A first cure** locked `addresses.json` while the peer runs. That stays, but covers no client that is given the port. A new token at each start was rejected: a client that reads the file again would send the new one to the same stranger.

**The fix.** A client starts each connection with a random challenge to `/healthz`, and sends the token on that connection only if the answer is keyed by it. The answer covers the peer's port. A client that found the address in the data directory checks that too, so an answer
cannot be fetched from the peer at its new port. One that was given an address cannot, since a tunnel changes the port, and a real process that passed the challenge on did get the token.

**The second fix.** Such a client, the status page and the Python and Node.js clients never send the token. They sign the method, the path, the key and the body's hash with it, together with a nonce that the peer honours once.
To bind every answer to the port was rejected: it breaks tunnels and containers, and misses a process on the same port of another address.

**Tests.** `no_command_sends_the_token_to_whoever_has_taken_a_dead_peers_port`, `a_process_that_passes_the_challenge_on_to_the_peer_does_not_get_the_token`, `a_go_between_can_neither_change_a_request_nor_send_it_again`, and two each for Python and Node.js.

**The cost.** One more round trip for each connection, which in Python and Node.js is each call, and for each call of a command that is given an address. These clients refuse an older daemon. `curl` and Prometheus make no challenge.

**What stays.** A go-between is a tunnel to the client. It sees requests and answers, can change answers, and can deliver a request late.
