# The internet as homes have it

The simulator's network had one queue length, no downlinks to speak of, nobody else on the line and
no routers. The core had been tuned to it without anyone meaning to: the first scenario with a 30 ms
queue hung calls for a minute. This adds what was missing, and records what the core with the sampled
vote does under each part. All figures are simulated unless they say otherwise.

## Routers: a table, or packets?

The short way is a table: these two kinds of router need a relay, so add its detour to the delay. The
most faithful way is to run the library's own `Router`, which has no I/O. But that draws its own
entropy, and would encrypt ten million packets for half a minute of 300 peers. Neither was built. The
simulator has a router that only filters and renumbers packets, and a copy of the library's rules for
dialling, homes and budgets. Who reaches whom is nowhere written down.

**That found a bug which a table would have defined away.** With port-keeping routers alone, relays
should fall idle. They carried 5.5% of all bytes. The core gives a link a route only if it chose that
link, so the chosen end never dials back, and the hole is never punched. Lending the transport those
routes, as an experiment, gave 0.1% (though p99 rose from 801 to 855 ms on that one seed).
[The real trial](42-home-routers.md) missed it because among 30 peers everyone chooses everyone.
`scenarios/known/no-dial-back.toml` keeps it.

**Against the real thing.** That trial's settings (30 peers, 18 and 6 behind NAT, 3 relays, 2% loss,
500 events/s), with nothing fitted:

| | Real, two runs | Simulated, three seeds |
|---|---|---|
| The relays carried | 12 to 14 Mbit/s | 11.8 to 11.9 |
| A random-port peer sent | 1.3 Mbit/s | 1.2 |

The copy can drift from the library, and nothing but this comparison would show it. It also retries a
lost handshake after 1 s, where QUIC takes 0.36 s.

**`home-routers`**, with `--peers 1000 --seconds 20`, seeds 11 and 12:

| | p50 / p99 (ms) | Upload | Relays |
|---|---|---|---|
| `skyreach` | 648 / 743, 648 / 742 | 2.97×, 2.96× | |
| `home-routers` | 762 / 940, 757 / 928 | 3.90×, 3.87× | 1.09 Gbit/s, 17.6% of all bytes; 0.3% refused |

Nothing was missed, but only because a tenth of the players each give away 11 Mbit/s. The scenario
was not run at 10,000 peers.

## One thing at a time

The reference workload with `--peers 200 --seconds 20 --seed 21`: one seed, so only large differences
count. Other traffic is in a fifth of the homes, and is measured from 2 s after it starts.

| Change | p50 / p99 (ms) | Hung calls | Also |
|---|---|---|---|
| None | 678 / 820 | 0 | |
| Queues of 10 ms | 805 / **2,935** | **440** | 94% accepted |
| Queues of 1 s | 693 / 833 | 0 | |
| 30% of calls in clumps of 2 to 200 | 675 / 850 | 0 | |
| Those, with queues of 10 ms; of 1 s | 860 / **2,783**; 686 / 878 | **417**; 0 | |
| Downlinks of 10 Mbit/s | 697 / 862 | 0 | |
| 2% more loss and 25 ms more delay on every line | 1,282 / 1,487 | 0 | |
| A call takes half the uplink | 680 / 839 | 0 | It waited 80 ms in its worst second |
| A call takes 80% | 692 / **3,025** | **338** | The worst home's call lost 6% |
| An upload over TCP | 783 / **2,446** | **104** | The queue averaged 54 ms |
| 85% behind port-keeping NAT | 683 / 801 | 0 | Relays carry 5.5% |
| `home-routers` | 801 / 1,003 | 0 | Relays carry 15% |
| The same with 2% relaying, not 10% | 1,429 / **3,091** | **169** | 60% refused; 137 misses |
| A wave of newcomers with four stale contacts in five | 661 / 794 | 0 | The slowest join takes 2.7 s, not 1.6 |

Long queues do no harm by themselves, and short ones do, probably because the core backs off on
delay and they show it none. A mean hides what a peer does to a call: at half the line the calls waited
0.3 ms on average. So the report also has the worst home and the worst second, and `shared-uplink`
puts its limits on those. At 300 peers for 60 s (seed 1), that scenario fails on p99 (1,405 ms), and
`mixed-lines` on p99 (1,984 ms) and 64,681 misses, all on the weakest lines.

Other traffic is played packet by packet through the peer's own queue. Taking its rate off the line
would be cheaper, but could not say what became of it.

## The fuzzer

`fuzz --from 5000000 --seeds 1000 --max-peers 40` tried 904 worlds. None broke a promise within the
bound, 64 were excused, and 22 got stuck. Sorted by their scenarios, and not each traced to its cause:

| Seeds | What they share | For example |
|---|---|---|
| 12 | A queue of 30 ms or less, with large events or clumps. A publisher never publishes again | 5000047 |
| 8 | Rounds of 20 or 50 ms, on lines or detours that take many rounds | 5000015 |
| 1 | Its relays are on another continent, since homes are picked at random. It recovers without NAT | 5000777 |
| 1 | Newcomers were sent to contacts that were still joining. It recovers without NAT | 5000979 |

The last is probably the lab's to mend: the fuzzer calls a peer stranded only if no contact is live,
and does not know that a contact behind NAT can be live and yet have been handed out before it knew its address.

Two mistakes of our own. A newcomer's one live contact was at first any of three, which could be a
peer that had started that instant and did not know its address; three seeds failed for that, and it is
now the one that has run longest. And of six bugs planted in the models, two went unnoticed by their
first tests: with no hole punching, peers that start together still dial each other at once, and with
homes never replaced, the second home still served. Both have tests now.

## Processor time

A peer that fakes expensive signatures can report their cost, and its machine is then busy for that
long. The step's outputs wait, and so does every input, which is what makes an overloaded peer fall
behind and not just answer late. A packet that waited is stamped when it is read, where the library
stamps it on arrival, so the core sees that wait as the network's.

## What it cost

The reference workload's figures and counters are the same as before, to the last digit, since the
new draws have their own random stream or take nothing when switched off. It runs 1.2% more
instructions (`valgrind --tool=cachegrind`, 60 peers), which is lost in the noise of its timing. Sorting
packets by a shorter key, to win that back, gained nothing.
