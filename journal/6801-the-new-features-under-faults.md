# 6801. The new features under faults

**The question.** Do modules, rounds that end early, leaps, one vote, draws and changes of the voters keep the promises on real daemons? A model that wrote none of them added trials to the ordeal, and reviewed the checks that had changed.
All runs are of development builds on a busy machine. [The findings](../audit/findings.md) have the last whole run.

## What was wrong

Nothing was lost, and no answer was false.

| Fault | Cure |
|---|---|
| A member that had used idempotency keys over more than 32 rounds in the last ten minutes never leapt, though its own log had them. It replayed up to 4,900 rounds | A server holds a leap back only for keys from rounds that the asker lacks. `a_member_that_has_used_keys_leaps_if_its_log_has_them` fails without that |
| No stored folder of `01a52e50` had a named cursor, and the tests of formats 7 and 8 read neither cursors nor keys | A folder of format 9 is stored, and all three tests use both |
| The manual did not tell readers of the stream about the dealers' events | It does |
| Skyreach's test of churn let its last newcomer's reader pass its gap after the last comparison | It plays on once more |

**A wrong guess** was that the replay had outrun the leap, so the world was made twice as old. That changed nothing. A plain restart with no other fault showed that no such member leapt.

## What held

- **Leaps.** Newcomers with the first ticket, an archive, and members with intact, old and empty logs lost power, and what was not synced, before and after a leap and during the backfill. Their readers got every event.
  A session's moves each had one turn across its leap, and an exporter got all its news.
- **Early ends.** Three to six peers had each kind of fault at over two rounds a period. A pause of 2 s evicted nobody, and a key lasted its ten minutes under load.
- **One vote.** Among 70 and 80 peers, hubs died, paused, went mute and lost their disks, and the world went back to one vote each time.
- **Draws.** 737 chests each had one prize, the same everywhere, through a power cut of all and the replacement of every member.
- **Changes of the voters** met power cuts, cuts, pauses and an old disk, and the named peers came to sit each time.

## Bugs that were planted in the daemon

The ordeal's own plants only alter records. These were built into a throwaway daemon.

| Bug | Trial | Result |
|---|---|---|
| A backfill hands over nothing | `leaping_newcomers` | Caught by P69 |
| A game forgets its timers when it loads a snapshot | `missed_patches` | Caught by P65, P66 and P67. `lost_patcher` missed it |
| A round that ends early takes a whole period | `haste` | Caught by P25 and P68 |
| The fast quorum is 40% | `one_vote` | Not caught. The releases are computed from it, so this is probably no bug of safety |
| A seat that holds a set prevotes any other | `mute_hubs` | Not caught in two runs. Honest suggesters offer the held set anyway |
| The same, and suggesters offer the empty set | `mute_hubs` | **Not caught** in one run |

`mute_hubs` was written for the last two. It mutes the hubs until they have delivered a round that nobody else has, and then cuts or reboots the rest.
Our guess is that each try which misses puts the collectors back to two votes, so that the round which it catches has a certificate. Waiting out their probation of 128 rounds between tries was not tried. **So the ordeal does not yet test that a fast proof binds.**

## What the whole run could not judge

For its first twelve minutes the run had about two cores. `thirds`, `handovers`, `medley`, `packages`, `crowd`, `hasty_key_life`, `leaping_newcomers` and `leaping_members` were late, and `leaping_session` and `leaping_exporter` were void.
All but `medley`, `packages` and `crowd` had been kept on earlier commits with more cores. A peer that is short of time asks for no tempo, so `haste` cannot run on such a machine at all.
`key_life` and `chests` met false alarms: look-ups of keys that had expired, and the dealers' own events.

## The checks that had changed

| Change | Verdict |
|---|---|
| Both audits' readers, cursors, world files and rules, since `01a52e50` | As strict. They follow the interface, and a reader that allows no gaps is new |
| The tests of a ban in rounds that are given up, of a page's second visit, and `delays_alone_never_split_the_vote` | As strict. Each only waits for its premise |
| The patient flood | Stricter, since the same seeds must now pass |
| A simulated peer's time to catch up | It changes no scenario of `01a52e50`. The tightest, `never-level`, needs 7.3 s of the old 10 |
| The fuzzer's seed 5,771,644 | **Weaker.** It recovers at `41acd9d8` and is stuck at `51aced28`, so its old test cannot come back until [748](748-a-load-that-is-refused-needlessly.md) is cured |
| The cures of [5900](5900-merging-five-changes-to-the-hot-path.md) | No fault of safety was found by reading. A stranger can use up the one early read for late parcels. A starved peer always seems to follow a pause, and so hedges while it is swamped. A suspect's last chance has no test of its own |
