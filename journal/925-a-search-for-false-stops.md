# 925. A search for false stops and new waits

[860](860-rounds-that-were-sealed-anew.md) to [862](862-a-skip-from-another-history.md) were attacked. That found 920 to 924. This is what held once those were fixed.

**Random stories, simulated.** Worlds of 2 to 8 peers listed lasting contacts, of which up to two were dead. They had kills, power cuts, pauses, cuts in one or both ways, leaves and recoveries, up to 62 s apart. Each of 389 ran before 860 and now.
No peer stopped without cause. Eleven held, as they did before: a member that had left came back while half of the list or more was dead.
Eleven others came back over 4.5 s later than before, and the slowest took 24.5 s in all. **That is a cost of 861 with honest peers too:** lasting contacts that were cut off together are behind, and confirm nothing for each other for 20 s.

**Skips, simulated.** No checkpoint contradicted an earlier ledger of its own history, in 11,436 pairs from three histories of 1,040 checkpoints, with heads at, beside and between checkpoints.

**The way out, on real daemons.** Two seats went back to their logs from before a third came, with their stamps and without their watermarks. They gave a second receipt for position 1 while the third was paused. When it went on, both stopped and it held.

| The owner keeps | What was done | Result |
|---|---|---|
| The third's history | A recovery there, and empty folders for the two | All live |
| The fork | The third is stopped, both start with `--trust-folder`, and it gets an empty folder | All live |
| The fork, from one folder | The same with one seat, and a recovery there | All live |
| The fork, while the third still runs | `--trust-folder` | They stop again. [The advice](../docs/errors.md) now says to stop the others first |

`the_owner_can_go_on_from_a_trusted_folder…` withholds the second proof only to get the third peer stopped too. It asserts all that it did.

**Loading a disk with `Resealed`.** This was read, not run. It has at most 128 rounds read, within the log's bound on one read's bytes, and at most eight reads wait. `AskMark` gets 256 rounds read for the same charge.

**The fuzzer.** `--every-family --from 920000 --seeds 400 --max-peers 16 --lasting-contacts 3` ran 354 seeds before 860 and now. None was stuck or gave a wrong answer within the bound, and the same five were late.
Nor was any of `--old-disks --from 92000000 --seeds 300 --lasting-contacts 3`, which ran only now.

**An older fault.** The wave of newcomers of [844](844-a-crowd-at-one-server.md) can be worse than that entry says. On seed 61 a join takes 17 s, and five deliveries miss the deadline. Before 860 it was 15 s and four, and 8 of 133 seeds failed, with joins of up to 22 s. This was not traced.
