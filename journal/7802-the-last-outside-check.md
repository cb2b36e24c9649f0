# 7802. The last outside check

A model that wrote none of the product ran the whole ordeal and the fuzzer on fresh seeds, after the core's behaviour was frozen. [The findings](../audit/findings.md) have the totals. This entry has what was traced, and what was not run.

## The ordeal, with seed 781501 at `87671ca5`

**All 14 trials that were run apart, on more cores, were kept:** `hub_faults`, `hub_disks`, `mute_hubs`, `drawn_hubs`, `one_vote`, `throng`, `wide_overload`, `starved`, `skyreach`, `far_skyreach`, `stragglers`, `hasty_dozen`, `haste` and `terse_logs`.
An earlier `mute_hubs`, at `82cbe12b` with seed 780001 on starved cores, had six calls end as unknown.

The other 102 shared 13 cores with other work, at a load of up to 240, and 23 were late. To see whether that was the cause, eleven ran again with the same seed at a lower load: `thirds`, `handovers`, `copies`, `overload`, `reopenings`, `narrow`, `quiet_blink`, `storm`, `leaping_newcomers`, `medley` and `blackouts`. All were kept.
`new_faces`, `chests`, `leaping_session`, `leaping_members`, `leaping_exporter`, `lying_contact`, `packages`, `dead_contact`, `lossy`, `lost_leaves`, `key_life` and `hasty_key_life` did not run again, so their lateness is not explained for certain.

- **`handovers`** expected eight seats in a new council. Three seats had just died, and every running peer truly said seven.
- **`latecomers`.** A peer that had leapt said that it kept 8.6 MiB, where P35 allows 8, and its first log had 2.7. So the rest was the history that it had fetched, whose log should have been cut to what the first leaves of the retention. Why it was not is untraced, and **no test expects this failure**.

## The fuzzer

| Command, from seed 781,000 | Commit | Seeds | Broke a promise | Stuck | Late |
|---|---|---|---|---|---|
| `--every-family` | `342e81a9` | 2,000 | 0 | 3 | 25 |
| `--large-councils` | `87671ca5` | 30 | 0 | 0 | 2 |
| `--two-shifts` | `87671ca5` | 4 | 0 | 0 | 1 |
| `--namings` | `87671ca5` | 100 | 0 | 0 | 1 |
| `--every-family --max-peers 12`, from 782,000 | `2e3ee726` | 308 | 1 | 0 | 1 |

The three stuck worlds are in homes. All their peers are live, and in two of them many never have five calls in a row accepted, as in [748](748-a-load-that-is-refused-needlessly.md). They were not traced further, and have no tests of their own. Seed 781,139 was given up after 25 minutes. Alone it took six, and halted safely.

**Seed 2,782,017.** Four seats bear one liar. Two of them leave as four newcomers arrive, and the newcomers are restarted with only liars for contacts. The liar has forked its own copy, and honest newcomers stop as `diverged`.
The checker finds no other breach, so no event was lost and no stream differs. The seed fails alike at `82cbe12b`, and at `01a52e50` it halts safely. Which proof the newcomers saw was not traced. It is now an expected failure.

## What did not run

`audit/upgrade.py`, a release build, and any world with two shifts under the default council. No real daemon has had two shifts, or a liar during a change of the voters.
