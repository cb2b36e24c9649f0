# 1120. Attacks on votes of several rounds

A vote in a large council may span 2 to 16 rounds, of which all but the last are empty. A model that had not written that read every use of a statement's round and digest, and ran worlds of 66 and 80 seats against it, all simulated.
It found no round with two seals, no wrong set, and no round that could not be sealed. It found these:

| Fault | How it showed | Cure |
|---|---|---|
| A peer passed a proof on as soon as it had the set of the first round, which is empty. Its links then asked it for a set that it lacked, and it sent the proof again when that came | A story that keeps one parcel from one peer | The proof goes with its last round |
| A collector took one vote from each seat for each first round *and* span, checked it, and sent it to every other collector. That is 136 for each step of a batch, where it was 17 | One lying seat had 36 sums sent for 8 open rounds | All spans of several rounds count as one, which leaves at most two for each round |
| A sum whose last round lay past the window made a hub panic | 24 of 80 peers died under a hostile network, in a draft of the change | The council is that of the first round. A story now sends such a sum |
| The lab's hostile network read a span as a vote for its last set in its first round, so it never steered the round with the events | Reading | It takes the last round |

**What a split costs.** When seats join different rounds, no vote adds up. Their repeats go round by round, but leave together with their timeouts, so the empty rounds are contested too.
[1841](1841-bars-that-split-the-vote.md) has since cured this. [`spans-split-by-cheaters`](../scenarios/known/spans-split-by-cheaters.toml) has 80 peers at one event a second, of which a tenth publish at the last moment and withhold bodies.
Each figure is one run of 25 s, and only the later build charges peers for their work.

| Build | Seed | Contested rounds | Median, ms | p99, ms | Median with no cheaters, ms |
|---|---|---|---|---|---|
| `9709835` | 1 | 12 | 711 | 1,642 | 607 |
| | 2 | 18 | 713 | 1,391 | |
| With spans | 1 | 141 | 1,116 | 1,556 | 601 |
| | 2 | 108 | 1,043 | 1,755 | |

Two cures were not tried: repeats that leave before the timeouts, and a name without its parcel that does not end a run of empty rounds.

**A world is slower to go on after most seats reboot.** This is open too, and [1422](1422-restarted-seats-wait-twice.md) has one cause. In [`most-of-a-large-council-reboot`](../scenarios/known/most-of-a-large-council-reboot.toml), on seeds 1 to 7:

| Build | Longest stop, s | Mean, s | Seeds with a stop over 4 s or a call that hung |
|---|---|---|---|
| `9709835` | 2.2 to 3.8 | 3.1 | 0 |
| With spans, and no processor costs | 3.2 to 4.8 | 3.9 | 6 |
| With spans | 3.3 to 6.2 | 4.2 | 5 |

Switching parts off, on seeds 1 to 8, found no single cause. The mean stop was 4.1 s with all on, 4.2 without slack, 4.0 without the longer patience for queued votes, 3.6 without spans, 3.7 without the wait for a late draft, and 3.4 without any of them.
In the worst seed, rebooted seats that had neither a draft nor the parcels prevoted the empty set after 2 s, and some rounds then took three attempts.

**A wrong guess.** The first story of such a split took 4.4 s. It had kept every parcel of the round from half of the seats for good, suggestions included, which no rule of voting overcomes.

**Tests.** [`stories/spans.rs`](../crates/core/tests/stories/spans.rs) also has a replay, a log that ends inside a span, and a power cut everywhere amid the vote.
