# Clients took the quarter that a gateway keeps for its own game

**Found by** an independent model that tested gateways on real sockets.

**How it showed.** Twelve clients filled a small world with events of 16 KB. Half of the gateway's own calls were refused as `busy`, although they took 15% of its limit.

**The cause.** The quarter was kept only of the usage over 32 rounds. Admission also refuses by the length of the queue, and in a crowded world by the last four rounds, and clients' bursts filled those.

**The fix.** Clients' events may fill only half of the queue. An own call within the quarter is not refused for the usage of the clients' events.

**The test** is `clients_that_fill_a_world_leave_their_gateway_a_quarter_for_its_own_game`, in `crates/client/tests/stories`.

**A wrong guess.** The second part alone changed nothing in that story, where 269 of 750 calls were still refused. All that we traced were refused for the queue.

**The cost.** A client's burst is turned away as busy sooner, and is sent again. A peer that carries no clients' events decides as before.
