# 1804. A slow uplink's lead comes out of the deadline

One more byte in each heartbeat gave `cheaters --peers 30 --rate 100 --seconds 45 --cheat flood_events` a hung call on seed 1. Its publisher had under 1 Mbit/s to spare.
The call was stamped again at an age of 1,992 ms, just before it would have expired, for a round that ended 911 ms later. That peer delivered the round after 1,090 ms more.

The deadline had been shared out as 20 rounds of waiting, 8 of lead and about 7 for the seal. But a line that needs the whole lead is full, and its seals took up to 15 rounds.
**Any lead beyond four rounds now shortens the wait.** Counting all of it would also refuse calls on lines that are only slow.

Seeds 1 to 3 then have no hung call. On seed 1 the price is that 99.88% of the healthy peers' calls are accepted, and not all. These runs are simulated.
