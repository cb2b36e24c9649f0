# A client that had slept took a needless gap

**Found by** an independent model that tested clients, gateways and topics.

**How it showed.** A near gateway had a short log, and a far one had everything. Clients that had slept for 40 s got a `lost` gap.

**The cause.** Any old fault counted as out of reach, even a connection that the client's own silence had ended.

**The fix.** A gateway is out of reach only if a dial has failed, or it has failed three times, since the first gateway said that it lacks the rounds.

**The test** is `a_client_that_has_slept_asks_the_far_gateway_before_it_takes_a_gap`, in `crates/client/tests/stories`.

**The cost.** A true gap waits for one more dial of each dead address.
