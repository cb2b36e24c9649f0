# A client tried no third gateway for a call

**Found by** the model that wrote entry 1882, in the simulator.

**How it showed.** Two gateways served the stream and dropped the client's events, for as long as they liked.

**The cause.** A client replaced a gateway only for failing its stream.

**The fix.** It replaces its standby once that has had its turn, and none of its events has been delivered for 3 s.

**The test** is `a_call_goes_to_a_third_gateway_if_both_serve_the_stream_and_carry_nothing`, in `crates/client/tests/stories`. It was an expected failure.

**The cost.** In a full world, a client that gets nothing through dials once in 3 to 6 s.
