# An audit from outside

The lab and the peer share authors and code, so they can share a blind spot. The audit, which is [now part of the ordeal](6800-one-audit.md),
was written from the documents alone. [It found](1102-the-audits-runs.md) two things that the lab had not, both
where features meet: retries with retention, and joining with a busy founder.

## Choices

- **Namespaces, not a UDP proxy.** Each trial has its own network, and cuts are firewall rules. The
  peers run with ordinary flags, and no Python stands in their path.
- **Record first, judge afterwards.** A check is a function of the record, so a planted lie can test
  it, and `--again` can judge an old run by a corrected check.
- **Aim the fault.** A kill at the instant of acceptance caught the double delivery in one run of
  three, since the window is a few tens of milliseconds. Making the peer deaf first gives about 60 a run.

## Where the audit itself was wrong

- It owed an event to peers that were healthy when a *repeat* of its call was answered, though they had
  been dead when it was accepted. An event's span now runs from its first call to its first receipt.
- It revoked a player in a world without certificates, and ignored the command's error.
- In its first run, every paused peer in two trials died at the moment that the shell which had
  launched it ended. That did not recur; exit codes are now recorded.
- After the first fix the API promises less, so `cannot_know` allows 504 to a repeat at a peer that has
  reported a `lost` gap since the first call. Delivering twice is never allowed.

## Tests that had been changed after failing

| Change | Verdict |
|---|---|
| The planted quorum went from 17 at one seed to 16 at any of eight | Weaker: of 100 seeds, 16 splits 99 and 17 splits 14. Restored |
| The extra liar went from four voters and two attempts to five and one | The old case is now truly safe, but retries went uncovered. Four voters and three attempts added |
| The search of five voters was ignored by default | Restored |
| A newcomer in a blackout gets contacts that will return | As strict: it is still owed its events |
| The NAT trial parses its streams afterwards | As strict: times are still taken on arrival |
| The fuzzer excused every breach after too many rolled-back disks | Order, forgery and refusals are no longer excused, nor are seeds that once got stuck |
| The cuts of `partitions` were spread apart | The old timing passes too, simulated at 100 peers and 100 events/s |
| The test of all cheats together is ignored, since it fails on latency | Its limit is unchanged and its safety half still runs. An open failure |
