# 1660. A contact that answers once, and then goes

**The problem.** Newcomer 10022 of [1404](1404-ten-thousand-again.md) said `fetching the roster` for the 16 s until that simulated run ended, and sent under 1 kB a second.

**How it was traced.** It failed in two scenarios that share a seed, so we printed the schedule, which takes no simulation. Of its three contacts one ran, one had crashed, and the ticket's issuer had begun to leave 5.4 s before.
A seat takes about that long to leave. If it answered the first call and then stopped, it stayed one of the newcomer's two advisers for ever. That does harm in two ways:

- Most advisers must say that they lack the ticket's checkpoint before it is given up, and one of two is not most. In a large world there is always another stranger to ask for it, so the download never fails either.
- An adviser that has not named a checkpoint counts as objecting to it, and signatures never overrule the issuer.

`a_ticket_works_although_its_issuer_answers_once_and_then_goes`, in `stories/old_tickets.rs`, shows the fault among a few peers. **That this is what befell 10022 is inferred:** its messages were not logged.

| Option | Verdict |
|---|---|
| Count only advisers that have answered about the ticket's checkpoint | It mends only the first harm. Not built |
| Forget any adviser that falls silent | One that had named another checkpoint would lose its objection by rebooting. Not built |
| **Forget one that has named nothing and has been silent for 4 s** | Built, for peers with no history |

The time for objections starts again at that adviser's last word, and it counts again as soon as it is heard. So liars need it to be silent for as long as [the rule](../docs/security.md#what-old-keys-can-still-do) asks of one that never answered.
A member with a history forgets nobody, because the silent one may have rounds that a skip would lose.

**Wrong guesses.** That its one running contact had a line of 1 Mbit/s, or was a hub with no uplink to spare.
