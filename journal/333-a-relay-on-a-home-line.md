# 333. A slow relay stopped twelve friends

**How it showed.** Twelve simulated friends on 1 Mbit/s, half of them with random ports, sealed almost nothing with no fault at all. It was the fuzzer's commonest stuck case.

**The cause.** Every seat sent its votes to every other, through a host whose line could not carry them. Heartbeats added to that.

**The fix.** In a council of 7 to 64, only seats that can be dialled add up votes. Up to 16 all still do, if the relays have declared strong lines. Relayed links always have slow heartbeats.
Random ports show only to three peers that can be dialled, so with fewer, every link between two homes counts as relayed.

**The test.** `a_slow_relay_does_not_stop_twelve_friends` in the lab's `fuzz` tests, and [`slow-relay-of-eighteen`](../scenarios/regressions/slow-relay-of-eighteen.toml). Both recovered on 12 seeds of 12.
So did the fuzzer's seeds 77090474, 82080290, 83081211, 83081423, 5720068, 5726054, 5726062 and 5729091, which had been stuck.

**The cost.** Such friends' votes take a detour through the host, and wait for a standby if it fails. A council records its number of hubs.
