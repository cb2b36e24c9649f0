# 361. Two old disks outvote a seat that remembers

**How it showed.** Two of five were away while three played. Two of the three came back with old disks while the third was cut off. The four went on, and accepted events lost their positions.

**Cause.** The grown quorum bears one old disk, so four restarted seats of five were enough.

| Option | Verdict |
|---|---|
| Notice forgotten votes ([360](360-an-old-disk-is-shown-its-own-votes.md)) | Not enough. A backup from after the others went shows no later vote |
| Wait a while for the missing seat | A longer cut loses the event all the same |
| Count restarted votes only when every seat votes | Safe, but four of five whose processes were merely killed would hold |
| **The same, unless the log is shown to be current** | Taken |

**Fix.** The library keeps a count of the seat's votes, its *watermark*, in `/dev/shm`. That outlives a process and cannot go back with a disk. In a council of up to eight, a seat whose log matches it signs `Restarted`, and any other signs the new memory `Doubtful`.
A certificate needs q votes that are not doubtful, or every seat's. A log that is behind its watermark is a copy. Setting `rollbacks` brings back the old rule. The proof and the searches cover the fourth memory.

Asking only for n + f + 1 − q undoubted votes would spare councils of four, six and eight. On paper two disks that go back one after the other split that, with old precommits in flight.

**Tests.** `old_copies::in_a_small_council_any_old_disks…` and its neighbours. With real processes, `disks::three_of_four_go_on_after_all_were_killed` and `disks::a_file_system_that_goes_back…`.

**Cost.** A council of four to eight that stalls, with fewer than q seats that have escaped a reboot, waits for every seat or for the owner. On Windows and macOS every restart counts as a reboot. Votes and the log have a new kind each, and each sync writes 24 bytes to memory.

All simulated:

| Worlds | Rule | Recovered | Held safely | Wrong answer, excused |
|---|---|---|---|---|
| 400 fuzzer seeds from 890,000, of 4 to 8 peers with a power loss | `rollbacks = 1` | 328 | 69 | 3 |
| | Default | 309 | 89 | 2 |
| 500 ambushes from 1,910,000, of 2 to 8 peers, each with up to six more old or empty disks | Before 360 and this | 399 | 54 | 47 |
| | Default | 317 | 147 | 36 |

In 1,000 such ambushes none was stuck, and no wrong answer lacked an excuse. In each of the 66 that had one, every seat had an old or an empty disk.

That left a council of nine or more bearing one old disk. [470](470-old-disks-in-a-larger-council.md) extends the rule to every size.

`known_issue_a_grown_quorum_of_rebooted_seats_waits_for_the_last` shows the price.

**The shipped unit** made every restart a reboot, since `DynamicUser` implies `RemoveIPC`. It now names a fixed user, and lists the protections that it had by implication.
`the_shipped_unit_has_no_setting_that_removes_the_watermark` reads the file. It was checked with `systemd-analyze verify`, and has not been run under systemd.
