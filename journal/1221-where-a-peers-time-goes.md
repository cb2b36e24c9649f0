# 1221. Where a peer's time goes

This is a profile of 64 real peers at 2,000 events a second, for 5 s on 12 cores of a busy AMD EPYC. All were seats, and each took 14.9% of a core.

| Part | Share | What could still be saved |
|---|---|---|
| BLS: two votes and two certificates in each round | 31% | A seat hashes to the curve again what it has just signed. That is perhaps a twentieth of this part |
| The kernel: packets, wake-ups and three syncs in each round | 19% | See [1220](1220-datagrams-beside-quic.md) |
| Publishers' signatures | 12% | See [1222](1222-remembered-keys.md) |
| Allocating and copying | 11% | Another allocator gained 2 to 3% of all, for twice the memory ([1003](1003-a-slower-world-does-less-work.md)) |
| Our own code, ciphers and the runtime | 27% | No function of ours has over 0.8% |

The first three are 9% of a core, and are near their floors for two votes in each round of 100 ms. So a seat cannot get to 7% by tuning. It takes fewer rounds, which is what [the stride](1205-strides-on-one-machine.md) gives a world that needs it.

Link-time optimisation could not be told from noise in three pairs of runs of 200 peers: 10.6, 10.4 and 9.2% of a core with it, and 9.4, 10.3 and 9.7% without. The stride adapts to what is saved. It doubles the time of a build, and is not used.
