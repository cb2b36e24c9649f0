# 7800. A second reader of changed tests, and the planted bugs on the new hot path

A model that wrote none of the code or the tests compared each changed test with its earlier form.

## The changed tests

| Change | Verdict | What was done |
|---|---|---|
| The first audit's trials of councils, folders and hubs, [in the ordeal](6800-one-audit.md) | As strict. Each step and each expectation has a twin | |
| Its 40 rounds | **Weaker.** It timed a reader, and the ordeal only a status, so a stream that lagged would have passed | Steady trials time a reader again |
| Its review of keys in a calm world | **Weaker.** `pending`, an error, or `delivered` at a position that nobody had would have passed | All three break P13 or P14 again |
| P13 in a world over ten minutes old | **Weaker.** Any key could be `unknown` | Only if the position that the look-up names is that old |
| P13 after a recovery | Weaker, as the manual's promise is | Left |
| P3 and the dealers' events | **Weaker.** Any member could deliver any such event at any time | Only a member that has started, after a chest was opened. Their number and contents are still not judged |
| P67 and leaps | **Weaker.** One leap excused every later gap at that peer | Only a gap of an exporter that was behind that leap |
| The plant `restart_forgets` | As strict. It now picks a peer that really had delivered before its restart | |
| The keepers of a history's pages | As strict. Each page has three, as before, and a page that all three lose still fails the check | |
| `a_new_load…` | **Weaker.** It no longer asked that the slow start begins at once, or that it ends | It asks both again. Under a lasting queue it ends at two skipped rounds |
| `a_crowded_world…` | As strict. Its heartbeats follow the new threshold, and it asks the same of the votes | |

The new checks of P3, P4, P13 and P14 have plants. Two changes were made to the ordeal itself. Each trial is judged on its own cores, since judging a record of 1 GB had held up all others for minutes.
And only eight peers are read to their ends at once. Among 80, the ordeal's one thread had taken over a minute for all readings together, and blamed the daemons. Each reading keeps its limit.

## One build for all planted bugs

The two scripts built the core once for each of 90 bugs, and on a busy machine one build took ten minutes. [`scripts/plant`](../scripts/plant) now gives each bug's function a second body, which a variable of the environment switches on. So each script builds once.

All runs are simulated, on the core of `8e68e9ba`. Two bugs no longer applied, and one no longer compiled.

**`plant-vote-bugs` caught all 60.** `plant-bugs` caught all of its 30 in the end, but seven had to be aimed again:

| Bug | What happened | Now |
|---|---|---|
| `early-suggestion`, `slower-and-quiet` | Only 3 of 12 seeds failed without the fix | Their files have longer delays, and 5 and 6 fail |
| `killed-while-joining` | Its file passed without the fix, at any time of the kill. The bug keeps newcomers from saying that they are ready, so they are evicted before they sit | A story catches it. The search's `seated-unready` tests the rule itself |
| `stale-contacts` | Its file passed without the fix | A story catches it |
| `trusted-log` | Missed in 350 random seeds, where 73 were once enough | The tenth seed of `known/restored-backup` |
| `trusted-blank` | Missed in 350 seeds of its file | The second of `known/empty-disk-votes-twice` |
| `unsigned-proof` | Not tried on random seeds, of which it once took 850 | The eleventh of the new `known/forged-proofs` |

**The fuzzer's random seeds reach the lock less often than they did.** `no-lock` took 81 seeds where it had taken 2, `late-lock` 343 for 135, and `stale-unlock` about 1,200 for 69. These are single draws, and the cause was not traced.
`counted-twice` took 197 for 3,108, and `later-branch` 520. Those two and `stale-unlock` were searched with the script's program by hand.

**New bugs.** A fast proof that needs no holder is caught by the 30th seed of `--large-councils`. **A seat that its held set does not bind was missed** in about 20 such seeds, and is planted only for the exhaustive search, which catches it.
At `342e81a9` the search also catches a prevote that any seat sends before it is synced, and a return that is granted to any nonce. Ten other bugs of the seat and the fence were caught there again. The rest still apply to that core, and were not run on it.

## Three later changes

| Change | Verdict |
|---|---|
| `a_starved_publisher_stamps…` runs for 20 s, and not 8 | **Weaker for the first seconds,** which a 90th percentile now passes over. Its limit is the same, and its author measured 204 ms with the feature and 272 without |
| The test of loading modules, for ABI 2 | As strict. It still refuses an unknown ABI, and now also says how a later one fails |
| The expected failure of false sources tries five crowds, and not two | As strict. A cure must now pass them all |
