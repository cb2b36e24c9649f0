# 384. Slow hubs were worse than dead ones

**How it showed.** With the 22 hubs of 130 peers on a tenth of a core each, 13,034 calls hung at peers with idle processors (simulated). Real peers showed it too. A starved fifth chosen at random did no harm.

**Cause.** A hub's pause after a sum counted from the present, so it sent one sum for each turn at the processor: 14 a second, where 20 are needed. And any certificate, however late, ended the wait for the standbys.

**Fix, in part.** The pause allows for the time that the hub was kept waiting. Seats also vote at the standbys once the next round is 2 s old.

**Cost.** The world no longer waits for starved hubs, so those fall behind.

**Still open.** With a fortieth of a core calls still hang, since publishers keep submitting to slow hubs and seats keep taking their drafts. Not tried: a peer that is short of time giving up its role.

**Tests.** `hubs_with_a_tenth_of_a_core_do_not_hold_up_the_rest` and `known_issue_hubs_with_a_fortieth_of_a_core_hold_up_the_rest`, in the lab's `starvation.rs`.
