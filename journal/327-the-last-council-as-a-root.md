# 327. A member that was away past retention had nobody to believe

**How it showed.** On real and on simulated peers, such a member held with `no_root` while its whole council was running. `world new` lists no lasting contact, and a host is its own only one.

**The cause.** A former member had no witnesses but the lasting contacts.

**The fix.** The other seats of the last council that it knows are witnesses too, under the same searched rule. Each must first sign a nonce with its vote key, which a leaver erases. It takes a majority of all of them,
and they must be at least 2f, so one is honest if that council keeps its bound. A replay assumes that already. [The attack on the old count](100-roots-of-trust.md) fails, since a fixed council's f does not fall.

| Other option | Why not |
|---|---|
| Believe most of the player's contacts | It was tried, and seven stories of lying contacts failed |
| f + 1 seats | Up to nine seats that is any one, which would then have more power than it has over a replay |
| Let the seats' ordinary keys speak | Those are never erased, so any past member's stolen key would count for ever |

**A second fix.** On real peers a member still held when one of its three seats was left, although it was given all three present members as contacts. In a world with no lasting contacts, after 20 s, it now believes
a majority of all its contacts, if it has at least two and f + 1 of those seats name the same checkpoint. Within the council's bound the seats alone make that true. Beyond it, the member is as safe as a newcomer with those contacts,
where before it took most of the seats to mislead it. So neither of the first two options above is enough by itself. The ordeal's `new_faces` then passed, in one run.

**Still open:** with one contact or with silent lasting contacts, a member stays out if half of those seats are off or have left. So it does if the council has over 64 seats.
With f or fewer seats left no fix is possible from what it holds: all that it hears could come from liars, and a made-up world looks just like the true one.
Only handovers that are kept for good could show the difference, and [those would take 130 MB a day](213-a-made-up-world.md) at 10,000 peers, so they were not built. The status asks for a checkpoint.

**The test.** `a_member_that_was_away_past_retention_gets_in_where_a_newcomer_does` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs). `a_host_that_was_away_past_retention_returns_on_the_word_of_its_guests`, `former_seats_cannot_lead_a_member_into_a_false_world`, `half_of_its_last_council_cannot_lead_a_member_into_a_false_world` in [`stories/roots.rs`](../crates/core/tests/stories/roots.rs).
For the second fix, `a_member_returns_on_the_word_of_most_of_its_contacts…` and `neither_a_seat_nor_its_contacts_alone…`.
What is open: `known_issue_a_host_returns_to_a_guest_who_joined_later_and_skipped`. Two stories of a member with no root now first have most of its council leave and come back with new keys.

**The cost.** Two new messages. In a council of two, the other seat alone is believed. A member may now skip while a lasting contact that retains more has been out of reach for 20 s.
