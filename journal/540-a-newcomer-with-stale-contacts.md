# 540. A newcomer waits if half of its contacts are gone

**Open.**

**How it shows.** In a world that lists no lasting contacts, a newcomer needs the word of more than half of its contacts. If half are gone, it stays `joining`, and says so.
Simulated: of the 100 small worlds in homes that the tests run, 14 end so when they list none. None gave a wrong answer.
With none listed, at 30 peers on seed 1, 36 of 37 shipped scenarios fail or pass as they do with three. In `home-routers`, whose contacts are mostly stale, a newcomer gets no event.

**Why the tests did not show it.** Those worlds ran only with three lasting contacts, which are chosen with hindsight. Elsewhere the fuzzer restarts such a newcomer with the contacts that run, and excuses the seed.

**Why it stays.** As in [330](330-witnesses-that-wait-for-each-other.md), the newcomer sees the same if the contact that answers lies and has cut it off from the other.
The founder's word could stand in, as it does for [a lone contact](213-a-made-up-world.md). That was not tried.

**Tests.** `known_issue_a_newcomer_joins_although_one_of_its_two_contacts_is_gone` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs), and
`known_issue_newcomers_to_homes_with_no_lasting_contacts_need_help` in the lab's `fuzz.rs`, which takes the restart for a failure.
