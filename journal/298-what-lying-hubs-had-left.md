# 298. What lying hubs had left

[Journal 119](119-attacking-the-hubs.md#what-is-left) left these, which cost only time and traffic. All were simulated among 66 seats, except where a row says otherwise.

| Attack | Fix | Test |
|---|---|---|
| A hub that drafts falsely clears its strikes with anything shaped like a certificate. Three such hubs kept 18 of 18 seats | Credit only for a true one, once for each step of a round | `a_hub_that_drafts_falsely_…`, in two files |
| It drafts all open rounds falsely, and the seat shuns its next hub | A wrong draft counts against its sender | `false_drafts_count_against_the_hub_that_sent_them` |
| It reports 2,000 parcels that do not exist, and every draft grows | Once such a round is sealed, it may add only 104 for 30 s | `a_hub_cannot_keep_filling_the_drafts_…` |
| Members take all 256 places for subscribers | A seat always gets one | `a_seat_gets_a_place_at_a_hub_whose_places_are_all_taken`, `a_seat_gets_drafts_although_followers_have_taken_every_place_at_every_hub` |
| Anyone acknowledges a submission, and a call takes 628 ms in place of 305 | Only a hub that was sent it | `only_a_hub_that_was_sent_a_parcel_can_acknowledge_it` |
| A publisher grinds a parcel that no hub watches (not run) | Each hub's lot is private | None |

**The cost.** A hub may have more than 256 subscribers. An honest hub that is doubted by mistake has most of its reports ignored for 30 s, and the other hubs that took those parcels report them.
