# 8422. A WebSocket that sent pings got no heartbeats

**Found by** an independent model that read what the code assumes of its surroundings.

**Cause.** Each ping dropped the wait for the next item, and its five seconds began again.

**Fix.** The reader keeps the deadline.

**Test.** `a_websocket_that_keeps_pinging_gets_heartbeats`.
