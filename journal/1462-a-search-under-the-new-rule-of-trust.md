# 1462. A search under the new rule of trust, and the rows that are still stuck

## The search

**The aim** was 20,000 seeds of the fuzzer with liars and old disks, under the rule of [1260](1260-trustees-and-handovers.md). **It was missed.** A seed takes a little over a core-second, and about half a core-hour was free.

```
murmuration-lab fuzz --old-disks --from K --seeds 50 --safety-only OPTIONS        # K from 1,320,000
murmuration-lab fuzz --max-peers 10 --from K --seeds 50 --safety-only OPTIONS     # K from 2,320,000
```

The options were, in turn, `--stale-contacts 2`, none, `--stale-contacts 2 --lasting-contacts 3` and `--lasting-contacts 1`.
Of 1,841 simulated seeds, 1,300 had old disks, 541 an adversary, and 1,032 stale contacts. 1,663 ran at `3c7f44dd`, and the rest with the changes of [1460](1460-lasting-contacts-that-have-left.md) and [1461](1461-the-slowest-joins-of-a-wave.md).
**None gave a wrong answer within the bound,** and 109 did beyond it. Three were stuck with a quorum running, which `--safety-only` counts and does not name. They were not traced.
They have old disks, and are in the batches from 1,380,050, with no options, and from 1,420,600 and 1,420,800, with stale contacts.

## The rows that are stuck until a person acts

The aim of 13 was missed again, and no row was cured. [1264](1264-what-is-still-stuck.md) has the reasons for most. These were looked at once more, by reading only:

| Row | Idea | Why it was not built |
|---|---|---|
| A restart under systemd counts as a reboot | Keep the watermark in the unit's runtime directory | A run by hand would not move that file, which would then vouch for an old log |
| Empty rounds past a recovery | Repair at the next start | A reader's place has no world time, so a game that acted on a wake-up in those rounds would not be told |
| A resumed machine is barred for 6,000 rounds | A short first bar, and a long one after that | Each cheater could contest rounds once more, and that was not measured |
| A certificate from the future | Bound the jump of the world's date | Expired certificates would hold in a world that has stood still |
| Seats that skipped hold the world | Have tickets name no checkpoint younger than 64 rounds | This is the one to try next. Checkpoints are at least 64 rounds apart, so the library's log seems to keep an old enough one at any retention. The failing test's simulated disk does not |
