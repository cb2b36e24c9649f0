# 540. A newcomer waits if half of its contacts are gone

**Open, and no fix is possible.**

**How it shows.** In a world that lists no lasting contacts, a newcomer needs the word of more than half of its contacts. If half are gone, it stays `joining`, and says so.
Simulated: of the 100 small worlds in homes that the tests run, 14 end so when they list none. None gave a wrong answer.
With none listed, at 30 peers on seed 1, 36 of 37 shipped scenarios fail or pass as they do with three. In `home-routers`, whose contacts are mostly stale, a newcomer gets no event.

If the newcomer is a seat that has lost its log, the world may hold for want of it, as in seed 5200044. The fuzzer calls that stuck.

**Why the tests did not show it.** Those worlds ran only with three lasting contacts, which are chosen with hindsight. Elsewhere the fuzzer restarted such a newcomer with the contacts that ran, and excused the seed.
Both are undone: a scenario lists none unless it says so, and the fuzzer fails such a seed. `home-routers` and three scenarios about lasting contacts now ask for them.

**Why no fix is possible.** A newcomer is promised the true world if at most half of its contacts lie. Take two runs, with contacts A and B. In the first A is honest and B is gone. In the second A lies, shows a made-up world
just as the first A shows the true one, and B's answers are delayed. The newcomer hears the same in both for as long as the delay lasts, so if it ever joins in the first, it joins the made-up world in the second.
The founder's word cannot stand in, as it does for [a lone contact](213-a-made-up-world.md): A may be the founder, and [a founder may lie](550-a-founder-that-turns-liar.md).
`a_newcomer_does_not_believe_the_one_contact_of_an_old_list_that_still_answers` is that second run. The status names two steps, other contacts or a ticket, and that story and the first test below take one each.

**Tests.** `known_issue_a_newcomer_joins_although_one_of_its_two_contacts_is_gone` in [`stories/returning.rs`](../crates/core/tests/stories/returning.rs), and
`known_issue_newcomers_to_homes_with_no_lasting_contacts_need_help` in the lab's `fuzz.rs`.

Since [1260](1260-trustees-and-handovers.md) those newcomers get in, and the test is `newcomers_to_homes_with_no_lasting_contacts_need_no_help`.
