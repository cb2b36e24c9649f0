# 107. Knocks and witnesses

**The problem.** The transport kept strangers out, and believed any member. An audit attacked real peers over loopback, and measured:

| Attack by one member | Result |
|---|---|
| Name itself as a relay, and give each client a false address | All 10 peers gave out a bystander's address for good |
| Name a bystander in its contact | Half of a world of 91 dialled it, at 61 to 65 times the attacker's upload |
| Replay first packets with good passes, at 20 Mbit/s | A daemon's whole core |
| Never acknowledge a relay's packets; ask it `WhereAmI` at full speed | 0.5 to 0.9 MB/s more memory; 35 Mbit/s sent under a cap of 1 |
| Hang up twice with the code for "revoked" | A lone peer stopped |

## Options

The losers were rejected on paper, and not built.

| Question | Option | Verdict |
|---|---|---|
| Who says where a peer is? | Two relays that agree | One member can run two relays, and a world may have none |
| | A STUN server | A third party's server, which the project promises to do without |
| | **Most of its working connections, with two votes at least** | Chosen. A relay is no longer special, and `WhereAmI` is deleted |
| What does an unproved address get? | QUIC's first packet, with a back-off | 1,200 bytes each time, and the replayed pass remains |
| | QUIC's own Retry | Proves the dialler's address, but only after those 1,200 bytes have gone to the bystander |
| | **A knock of 56 bytes, whose answer holds the pass and the address seen** | Chosen. One exchange answers all three attacks |
| What is the back-off counted by? | The address and port | The attacker names another port |
| | The host alone | One member that names an honest host locks everyone out of it |
| | **Each key at a host, and the host with a larger allowance** | Chosen |

## What it costs

Every dial takes one more round trip. The simulator charges it: a first call over a link of 100 ms is answered after 318 ms, where it took 218.
A link that has once answered is knocked at twice a second, so a cut heals as soon as it did.

The extra round trip changes every simulated run, and two of the lab's tests then failed on their fixed seed. Both fail without knocks too, on other seeds.
Their seeds and limits were left alone, since the faults are in the spread of events:

| Test | With knocks, seed 1 | Without knocks |
|---|---|---|
| `a_tenth_that_cheat_in_every_way…` | 93.6% of calls unrefused, where 99% must be | Seed 16: 98.99%, and a hung call |
| `honest_publishers_that_swamp_the_world…` | 66 hung calls | Seed 4: 164 hung calls |

## Each test fails with its fix off

`cargo test -p murmuration-peer --features lab hostile`, with one fix switched off at a time. These run the real QUIC in virtual time.

| Switched off | Without it | With it |
|---|---|---|
| The back-off | 241, 240 and 240 knocks in three minutes | At most 12, 2 and 1 |
| The majority of witnesses | One liar moves the contact | It does not |
| The check of private addresses | They are dialled from the internet | They are not |
| The limit on handshakes | More than 128 a second from one host | 128 |
| Keep-alives within the cap | 1.2 MB/s under a cap of 125 KB/s | Under the cap |
| Closing a backlogged connection | It stays open | Closed after 3 s |

The four attacks on whole peers over loopback, in `tests/hostile_transport`, each failed with their fix off too.

[network.md](../docs/network.md#what-is-not-defended) lists what a member can still do.
