# 542. On overloaded uplinks, calls hang and accepted events come late

**Open.** No cure was tried.

**How it shows.** `regressions/crowded-server` offers four peers on 0.5 Mbit/s several times what they can carry. It pins [a newcomer's join](394-catching-up-on-slow-uplinks.md), and so allows 4,000 hung calls and a stop of 40 s,
and sets no limit on misses. Without that allowance all of seeds 0 to 11 fail, simulated: 664 to 1,157 hung calls, 990 to 2,594 deliveries later than 40 rounds, and stops of 1.6 to 4.9 s where 40 rounds are 2.8 s.
Under half of the calls are accepted. No event was skipped.

**Cause.** Not traced.

**Test.** `known_issue_calls_hang_where_the_load_is_several_times_what_the_uplinks_carry`, in the lab's `deadline.rs`.
