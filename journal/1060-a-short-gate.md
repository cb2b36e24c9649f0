# A short gate

**The problem.** `bash .ci/run` took 28 to 36 minutes on 32 cores, and every merge waited for it. An estimate from single-core samples put the work at 270 core-minutes, which is nine minutes of that machine.
The rest was waiting: eleven steps and most test programs ran one after another, each ending with a few long tests, and the first failure hid all later ones.

**The options.**

| Option | Verdict |
|---|---|
| Drop, shorten or retry tests | Refused |
| Two lanes pinned with `taskset`: virtual time on 22 cores, real time on 10 | Not built. Real peers mostly wait: their 394 tests used 6.8 core-minutes in 3.5 minutes. So pinning leaves about a quarter of the machine idle, needs a split for each size of machine, and has none for two cores |
| The same lanes by priority: virtual time under `SCHED_IDLE`, on every core | **Chosen.** The kernel treats a core that runs only such threads as idle, so a real peer gets one at once. On 5 cores that the core's tests kept full, all 394 passed, 12 at a time, in 211 s |
| Keep the tests that share a `LazyLock` in one process | Not done. Nextest repeats four such runs, and that was not worth a second runner |
| Rayon's `find_first` for loops over seeds | Not used. It splits the range in halves, so most threads work on seeds far beyond the first that fails. `each_seed` hands seeds out in order to four threads, wastes at most three runs, and passes on the panic of the earliest seed, so `should_panic` means what it did |

**What else it took.**

- Cargo locks a target folder while it builds. So lints and docs have their own, and nextest is given the build's metadata and never calls Cargo. The packages for Python and Node.js share the main folder, since most of their dependencies are there.
- Bash starts background jobs with SIGINT ignored, and some tests send that signal. Each worker is therefore started under job control, which also gives it a process group to end.
- `one_members_changes_cost_little_more_than_its_events` compares processor times, so it still runs alone, at the end.

**The swarm of over 64 seats.** Hubs had never run on real sockets in the gate. The new test has 72 shipped peers with rounds of 500 ms, and crashes four. It asks a peer for its seats and for a draft that it has prevoted, so it cannot pass without hubs.
A first version formed the world by real joins. That took 183 s and 168 core-seconds, much of it close to the harness's patience, so the peers now begin as members.

**The result.** One whole run, in a fresh clone of 8d3d7b30 on 32 cores with the tools installed, took 575 s and 226 core-minutes. One test failed, over a path in a guide. The changes were not timed one by one.

| Steps | Ended at | Core-minutes |
|---|---|---|
| The build | 70 s | 22 |
| Lints, docs and WebAssembly | 146 s | 10 |
| All with real peers, four steps at a time | 316 s | 24 |
| Tests in virtual time | 516 s | 139 |
| The scenarios and the workload | 532 s | 30 |
| The timed test | 575 s | 1 |

Perfect packing would take 423 s, so only less simulation can gain much more. A release build of the simulator was 7% faster on one small run, and would lose the debug assertions.
The whole gate has not been run on two cores, where that work takes at least 113 minutes. The swarm of 72 passed there in 94 s.

**A hole that it had.** Linting the whole workspace turns on the `lab` features, and the second run covered only the core. So a call from the driver to a method of the lab's passed every lint and Rust test, and broke the program's own build. That run now covers the program.
