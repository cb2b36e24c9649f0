# 8001. The gate pins what the last release computed

**The problem.** A rule that released versions never change was written down, and [was broken four times](8000-rules-that-changed-under-one-number.md) in one line of work. The pinned ledgers were idle ones, no stored folder came from `82cbe12b`, and the one audit of mixed peers expected them to be kept apart, and ran by hand.

| Check | What `82cbe12b` wrote or ran | What it finds |
|---|---|---|
| [`released.rs`](../crates/chain/tests/released.rs) | 28 seeded histories of 4,196 rounds, in versions 0 to 3, with a hash of every block and of the ledger after it | Any change to a rule that they reach. They have nearly every kind of change at random, namings, clients' events, a recovery, and changes of kinds that do not exist yet |
| [`old_worlds.rs`](../crates/cli/tests/daemon/old_worlds.rs) | Two games on real daemons, in 580 kB, most of which is QuickJS | A folder that no longer opens, a replay from the founding that differs, and another state after timers, draws, topics, a patch and a recovery |
| The step `mixed` | Its daemon, built from the history, beside this tree's under load | What only a conversation shows: new messages, a vote that does not wait, and a peer that fails to stop at the new version |

**Options.** Storing the lab's logs of faulty runs would pin only what honest peers publish, at about 100 bytes for each parcel. A generator that both trees can compile stores nothing, and also publishes nonsense, which is where the fourth change hid.
A stored program would save the build, but takes tens of megabytes of the repository for each release.

Each of those changes was put back in turn, and the seeded histories failed each time. They take about 11 s.

**Not covered.** The seeded worlds have at most 16 members, so hubs and shifts rest on the stored council of `01a52e50`. No client or page of `82cbe12b` runs in the gate.
