# 7601. Room in the gate

**The problem.** `bash .ci/run` had grown from [575 s](1060-a-short-gate.md) to between 1,150 and 1,190 s in a fresh clone on 32 cores, and must stay under 1,200. No test may be dropped or eased.
Its critical path has five parts in a row: the tools (78 s on a fresh machine), the cold build (about 195 s), `real_tests`, the steps in virtual time, and the timed test. The virtual steps fill every core, so only less work shortens them. `real_tests` is bound by its 16 slots.

**Each change by itself.** All were measured on a machine that other work kept full, so processor times are given where they apply. The whole gate was not timed after them.

| Change | Measured | Kept? |
|---|---|---|
| The lab's tests use mimalloc, as its program does | `slow-timer` on seed 45 took 31.7 s of processor time in a test, and 26.4 s in the program. One run each, with four threads | Yes |
| `curve25519-dalek` and `blake3` are built without their own assertions and overflow checks | They were over half of the profile of some stories. Two stories took 88 s of processor time where they had taken 101. One run each, and the second build also had half an hour's other changes | Yes |
| One test builds the Rust games before any other needs them | Sixteen session tests reached the same build together, and each held a slot for 170 s or more, where most of their kind take 4 to 9 s | Yes. The gain on idle cores was not measured |
| The longest tests start first | The replay of the fuzzers' inputs took 288 s and started late. Five tests that only wait, for 37 to 84 s, ended among the last 80 of 846 | Yes. Not timed again |
| The build starts while the tools install | It can save at most the tools' 78 s | Yes. Not timed |
| `opt-level = 3` and four codegen units for the core, the chain and the lab | 26.2 s where it was 27.1, in three runs each | No. A thirtieth is not worth a slower rebuild |
| One thread for each simulated run in a test | 24.8 s of processor time where four threads took 26.4 | No. The longest tests would end later |
| Virtual steps beside `real_tests` | Not tried again. Three real tests already failed on the full machine | No |

**Wrong guesses.** The test of the half-speed timer looked like the critical path, at about 365 s. But it runs beside the rest, and its 40 seeds are about 1,100 s of processor time, or 35 s of the machine. It now starts first.
The simulator was expected to have a hot spot. Its profile is flat: no function has over 3.3%.

**A fresh machine.** The README says that `scripts/check` needs only Rust, but the tests that build rules in Rust failed without a library for WebAssembly. The build step now asks rustup for that. This path was not run, since the machine had Debian's library.
