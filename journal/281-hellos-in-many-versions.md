# 281. Hellos in many versions

**How it showed.** In simulation, one lying hub of 66 seats and a stranger had 8 of 12 rounds sealed empty, and 34 liars of 136 had 4 of 4.

**The cause.** A liar gave each seat another hello, and was never barred for it. Each suggestion then listed versions that nobody else had. A pool had one request for each name, which any version ended. A seat asked for
no more of a suggestion while its pool waited for *any* parcel, so a stranger that seemed far away held it up with one offer. The same wait kept a seat on a liar's false list.

**The fix.** A second version of a hello is proof: a peer leaves the name out of that round, and shows both to its links. A seat waits only for parcels that a vote needs, and takes such a request away from a link that seems very far.

That was not enough against a large gang, since a seat learns of second versions only by fetching them. With some 1,400 made-up followers of four voters, 3 of 10 calls missed their rounds. So in a contested round with over 128 hellos, seats
leave out all but those of suspected voters, and then none missed. Hubs also leave a hello that they hold in two versions out of their drafts: to fetch the drafted one made calls take 332 ms in place of 292.

**Tests.** `hundreds_of_two_faced_hellos_do_not_have_rounds_sealed_empty`, the last two in `stories/versions.rs`, `a_seat_gives_up_a_false_list_even_while_it_waits_for_other_parcels`, and the lab's cheat `two_faced_hellos`.

**The cost.** Each two-faced hello has every peer send two small parcels to its links. While such a gang goes on, peers that restart wait for their hellos, and an accused follower may be evicted. There is no lasting bar, since a peer that restarts signs second versions too, and would be evicted for want of a hello.
