# 4102. A place holds the time that its reader was told

**The problem.** A reader that had been woken at a time, and then changed peers after a recovery, got an earlier event with no error ([2307](2307-a-time-that-was-on-no-disk.md)).

**The design.** After a wake-up, the place ends in that time. A stream that resumes there ends with `given_up` if its next event is earlier.
If the new history reaches that time with no event, the wake-up is true of it too, so nothing is refused. The rule needs no knowledge of recoveries, and so covers a restored backup as well.

| Option | Why not |
|---|---|
| A round in the place, compared with the recovery's | It refuses wake-ups that stand, needs the round of a time, and misses restored backups |
| A fourth field in serde's form | Games have saved a `Bookmark` in formats that name no fields, and those must still load. Only the text has the time |
| The packages resume after the peer's own `time` items | The game never sees those, so it would be told of times that it has not had. They add their own wake-up's time to the last place |

**Clients** now heed the time by default. One that does not act on it can say so, and then reads on through a recovery that gave up no event.

**Links.** A link of an earlier release no longer starts a client from its checkpoint when no gateway can show its trustees ([2650](2650-a-link-led-into-a-fork.md)). That exception kept such links working after a recovery, and let them lead into a fork. They now end with `unknown_history`.

**Bare positions** ([1024](1024-one-opaque-place.md)) stay, and mean the history of the peer that is asked. Refusing them would break `after=15` in every script, and the packages, examples and manual resume by place.

**Tests.** `a_reader_that_changes_peers_is_told_that_its_wake_up_was_given_up`, `a_time_has_a_place_which_no_earlier_event_can_follow`, and `a_link_of_an_earlier_release_leads_into_no_fork_of_a_recovered_world`.

**Later.** [4851](4851-places-gaps-and-early-files.md) takes this further.
