# When the processor is what is full

[61](61-real-runs.md) left a lasting famine unsolved. We confined 40 real peers, which need about three
cores at 1,000 events a second, to one core for 30 s with `taskset`. Acceptance fell to 2%, and was still
only 66% 15 s after the famine had ended.

Simulated peers take no time to think, so `crates/lab/tests/starvation.rs` puts each behind a model of a
crowded machine: work costs what the profile says, and every turn waits 20 to 120 ms. That showed two faults.

**It never recovered,** even from a mild famine. A peer that reads its jurors' pulses late and in bunches
can take that for a wrong timer, and correct it. Its measured delays then drift, that looks like a queue at
its modem, and its uplink's estimate stays at the floor, so the busiest publishers are refused. Ignoring
the jurors' pace while ticks come late was enough to end this. A correction that is too small to be made
anew may now also be taken back.

**Nothing pushed back.** Admission knew of uplinks only, so calls queued until they timed out.

## The options

The signal is how late a peer's own ticks come (`strain.rs`). Nobody else can forge it, and it is zero on a
machine with time to spare. Simulated, 40 peers, one seed; the share accepted, p50 and p99 in the
famine's middle 10 s. A peer needs about 7% of a core.

| | 2.5% of a core each | 1.2% each | 10 s after it |
|---|---|---|---|
| Before | 97%, 6.1 s, 12.3 s | 92%, 16.0 s, 21.3 s | 73% and 95% accepted |
| A: ignore the jurors' pace | 100%, 2.8 s, 4.9 s | 91%, 14.9 s, 21.7 s | All, as in each row below |
| A, and refuse more for as long as the world lags | 63%, 2.3 s, 3.1 s | 3%, 2.5 s, 2.8 s | |
| A, and refuse in proportion to the lag | 84%, 2.5 s, 3.5 s | 33%, 3.5 s, 13.0 s | |
| B: A, and sign only every fourth turn | 100%, 2.1 s, 3.1 s | 99%, 12.7 s, 19.8 s | |
| B, and wait longer for requested parcels | 99%, 2.7 s, 14.7 s | 83%, 13.5 s, 19.7 s | |
| B, and refuse in proportion | 100%, 2.1 s, 3.1 s | 42%, 3.9 s, 6.7 s | |
| **Kept** (fa6538e), over the last 20 s | **100%, 1.9 s, 2.5 s** | **53%, 2.9 s, 3.8 s** | |

The simulator's callers wait for ever. Real ones give up after 10 s, so a high share at 15 s is a collapse.
What was kept is the row above it, with pulses every second turn at most, one more turn before a round
is stable, four more before a link is dead, and an uplink's estimate that late readings cannot lower.

**The wrong guess** was that every timeout should stretch. Waiting longer for a requested parcel caused
25,000 misses where there had been none. Refusing more and more overshot, since much of the lag is the cost
of voting, which no refusal lowers.

## On real peers

The same 40 peers and 55 s, one run each, on a machine that was busy with other work. The second run had the
kept settings in a trial build.

| | Accepted | Refused | No answer | Worst 5 s | 5 to 10 s after the famine | Delivered late |
|---|---|---|---|---|---|---|
| c744495 | 42% | 20% | 38% | 2% accepted | 55% accepted, p99 15.6 s | 35,914 |
| With `strain.rs` | 84% | 16% | 0.5% | 40% accepted | 100%, p99 0.57 s | 12,295 |

Neither had a violation, or an event that was never delivered. A starved peer still misses the deadline of 40
rounds. Refusals fall on the busiest publishers first, and may shut out the busiest of all while the famine
lasts. A peer whose uplink really narrows during a famine does not notice until afterwards.
