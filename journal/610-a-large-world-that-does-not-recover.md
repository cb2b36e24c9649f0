# 610. A world of 274 does not recover

**How it showed.** Simulated: `murmuration-lab fuzz --seed 5091021`, with three lasting contacts, ended with 157 peers `catching_up` at one round, and 111 `holding`. No promise of order was broken.

**The cause.** All joined at once, while the founder was the only seat. Some 230 newcomers wanted its 128 places for guests, so they kept taking each other's, and each new link was owed a heartbeat at once.
That made about 1,500 a second, where the rate of its uplink had been cut to 56 kB/s. Heartbeats are never dropped, so its backlog stayed near 500 ms, and a peer answers no request above 70 ms.
The founder had sealed up to the end of its term. Nobody could fetch those rounds, so the next council never sat, and the newcomers never got in and never went away.

**The fix.** While every place is taken, a guest gets a heartbeat out of turn only while the backlog is under 15 ms. Otherwise it waits for the regular ones, which are bounded by the number of places.

At first that held with places to spare too. In the reference workload at 400 peers the busiest peer then gave 53% of its line, where it had given 46% (one seed).

**Wrong guess.** That the pacer dropped the history behind the heartbeats. It held none: the requests were refused before.

**Test.** `greeting_a_crowd_of_strangers_does_not_keep_the_only_seat_from_serving_its_guest` in [`stories/crowds.rs`](../crates/core/tests/stories/crowds.rs), which also shows that one holder of the invite could do it on purpose.
The seed now recovers, though some of its calls are late.

**Cost.** A guest of a full and busy peer may wait for its first heartbeat until the next regular one.

Seed 5053087 was suspected too. It recovers without this fix, with 517 late deliveries: it has rounds of 20 ms on lines of 1.4 Mbit/s ([370](370-the-fuzzer-was-easier-than-it-said.md)).
