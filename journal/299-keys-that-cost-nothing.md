# 299. Keys that cost nothing, in the transport

These were run with the real QUIC in virtual time, in `net/tests/hostile.rs`. The first three have one cause: keys cost nothing, and were counted.

| Attack | Before | Fix |
|---|---|---|
| One machine on a private network answers knocks under three keys | It gave a peer a bystander's address | Each machine is one witness, on any network but loopback |
| One machine uses a relay under six keys | 38 of 100 honest datagrams were lost | Shares are counted by host |
| One machine knocks at a relay's client, whose answers use up that client's share | 40 of 100 were lost | Two hosts have less between them than either has in all |
| A ticket with a true checksum holds any bytes as a host name (in `ticket.rs`) | It was accepted | Names get the checks of typed ones |

**The cost.** Players behind one address share three eighths of a relay, where each had a quarter.
