# 1882. Two gateways that carry nothing

**The problem.** Two calls of shipped clients hung in the simulated run `clients.toml --peers 1000 --seconds 10 --seed 18803`. Their gateway's member was leaving, so it still served its stream, and refused events.

One was the simulator's fault. It dropped the member's refusal, which the daemon passes on, so the client waited 3 s and not 0.4 s. The simulator now passes on a refusal that comes at once.

The other is real, and took 4.9 s. That client's standby was leaving too. It sent its event to the two by turns until one had gone, since it replaces a gateway only for failing its stream.
Two gateways that drop events on purpose can likewise keep a client from publishing for as long as they serve it well. No answer is wrong.

**It is not cured.** The test is `known_issue_a_call_waits_while_both_gateways_serve_the_stream_and_carry_nothing`. Neither option was built:

| Option | Against it |
|---|---|
| A member that is leaving closes its gateway | It does nothing against liars |
| A client replaces its standby once both have failed to carry an event | In a full world all gateways refuse, so it needs a pause, or every client would keep dialling |
