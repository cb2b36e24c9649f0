# Refusing what does not fit

## The problem

A burst of five times the load, with some 16 KiB events, is more than home uplinks can relay. Accepted
events may not be shed, and one busy publisher may not crowd out the rest.

## What we built

Every peer sees the whole stream, so it can tell how full the world is without asking: the stream over
the lesser of the world's capacity and what its jurors' mean uplink can carry. From 70% full, the rate
that one publisher may use falls exponentially, to one small event at 100%. The busiest are cut first.
There is no state, so there is nothing to unwind afterwards.

A quota in the ledger would be exact, but it takes effect 32 rounds late, and the burst is over by then
or the world is. The ledger only enforces the world's fixed limit for each publisher.

## The defence against floods turned an honest burst into a collapse

Peers then [barred publishers](35-cheaters.md) that stayed heavy while the world was swamped ([no longer](18-floods.md)). "Swamped" meant 256 KiB
over capacity. But admission needs four or five rounds to see a burst, and by then an honest one is past
that. Peers then barred different honest publishers, so every round was contested, the barred stamped
everything again, and that kept the world swamped long after the burst had ended.

`sim scenarios/bloat.toml --peers 200 --seconds 30`, p99 of the whole run in ms:

| | Seed 1 | Seed 2 | Seed 5 | Seed 6 |
|---|---|---|---|---|
| Swamped at 256 KiB | collapsed | 10,000 | 14,169 | 15,151 |
| Swamped at 1 MiB | 1,319 | 1,315 | 1,303 | 3,084 |
| Never swamped, and announcing even when the uplink is backed up | 1,243 | 1,247 | 1,283 | 2,582 |
| Never swamped, and full at 95% in place of 110% | 1,320 | 1,308 | 1,272 | 1,599 |
| Never swamped, and weaker peers relay too | 1,250 | 1,311 | 1,303 | 1,252 |

We first suspected the admitted rate. Lowering it by 15% alone left three of the four runs unfinished
when we stopped them. We took the second row, the third, and half of each of the last two.

Capacity first came from the jurors' *median* uplink. One jury in six has a cable line there, and those
peers refused 1 to 3% of all calls in a world that had room.
