# 1440. Followers may cut a rate only once

All runs are of the story `followers_cannot_make_restarted_voters…`, in virtual time.

**The problem.** Since `c304a885` the story had a stall of 5 s, in which the guest lost 31 of its 200 calls, where 29 are allowed.

**A wrong guess** was that some commit had brought the stall. We moved the restart by 0 to 20 steps of 0.3 s, and every run lost calls. The limit only bore most of those stalls.

**The cause.** After [482](482-followers-that-narrow-a-line.md), a peer ignores its followers' reports while it is wary, which lasts for 30 s after trouble. Both voters' wariness ended at 65.3 s.
The false losses then halved their rates again and again, from 16 MB/s to the floor of 50 KB/s in 4 s. Heartbeats to 60 followers fill that, so the pacer dropped votes. Only the stall made the voters wary again, at 72.2 s.

The guest stayed at the floor for good, wary or not. It probed its 16 nearest neighbours, and those acknowledged nothing.

**The cure.**

- For 30 s after its rate has fallen by over a fifth, a peer measures by voters, as a wary one does. Followers can thus raise the alarm, and only voters can confirm it.
- A follower that measures by voters also probes them, if a probe has lately gone unanswered.

| | Calls of 200 accepted at the voter | At the guest | Runs that fail |
|---|---|---|---|
| Before | 176 to 189 | 168 to 188 | 2 of 21 |
| After | 200 | 199 or 200 | None of 20 |

The two parts were measured only together. A world with no followers behaves as before.

**Not built.** Counting a cut as trouble would also make every congested follower of a large world link to eight voters. Going by the flag `is_congested` would let the rate ratchet down, since that clears at 87% of the old rate.

**Still so.** A follower in a world of over 48 trusts its neighbours until it has trouble, so they can take its rate to the floor once in each such period.

What is still open has an expected failure, `known_issue_followers_that_report_losses_cut_another_followers_rate`.
