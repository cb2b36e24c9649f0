# 8201. A forgotten outcome claims a turn

**Found by** two independent models, one of which checked a record of calls under faults.

**How it showed.** A move over HTTP was put off, and its daemon restarted. The repeat with its key got 200 and "it has had its turn, too long ago to say how". No rule ever ran for it.

**Cause.** Outcomes were only in memory, and a restart computes only those after a snapshot. A missing one counted as "not put off".

**Fix.** The peer appends the outcomes of its own moves to `DIR/outcomes`, and keeps at least the last 120,000. Each is written before its news counts as handled, and so before a later snapshot is stored. The thread that encodes a snapshot syncs the file first. So a crash or a power cut loses only outcomes that the game computes again, and no call waits for a sync.

An outcome that the peer lacks is now 504 `unknown` with the cause `lost`. So is one from before a rescue, unless it was computed again, since the peer may have been away while the rescue replaced it.

| Option | Why not |
|---|---|
| Send these moves through the outbox, so that the world remembers their outcomes | Their payloads, keys and receipts would no longer be those of events, and one heavy move would hold up every other caller's |
| Only answer 504 | Every repeat after a restart in a busy world would be unknown |

**Mistakes in the first version,** which another model found:

- It dropped the outcome with the lowest position. After a recovery had discarded 120,000 own moves, that was every new one. It now drops by age (`new_outcomes_are_kept_although_those_of_a_discarded_history_have_later_positions`).
- It kept a false outcome after a desync was mended. A desync now empties the file, so earlier outcomes are unknown (`no_outcome_outlasts_a_desync`).
- A rescue can give an earlier try its turn while the call is open, and the last then has no outcome. The call said `lost`, and now looks at every try (`a_call_that_is_open_across_a_rescue_gets_the_outcome_of_the_try_that_counts`).
- Once later tries named the first, a repeat across the update got `key_reused`. It now finds the earlier release's bare try (`a_repeat_finds_the_second_try_that_an_earlier_release_has_made`).

**What is left.** A daemon that dies with a move on its way, and then skips to a snapshot past it, never computes that outcome, and answers `unknown`.

**Tests.** `a_move_that_was_put_off_has_its_turn_when_it_is_repeated_after_a_restart`, `a_repeated_move_has_its_outcome_after_a_restart_and_is_unknown_if_that_is_lost`, and the seeded `an_outcome_is_true_or_unknown_and_the_latest_are_lost_only_to_damage`.

**Cost.** One write of about 20 bytes for each own move, and one sync for each snapshot.
