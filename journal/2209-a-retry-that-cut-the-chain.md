# A retry let a later call overtake earlier ones

**Found by** an independent model that tested clients, gateways and topics, and an independent model that checked a recorded load against the promises.

**How it showed.** The last of 42 calls had position 16.

**The cause.** An event counts once the key before it has an event. A retry's key has one already.

**The fix.** The outbox has one entry for each event until its last signature has expired. A repeated call waits on the open entry, or gets the remembered receipt. Nothing is signed behind any other possible retry until that is the first entry.

**The test** is `new_events_keep_their_order_and_no_refused_one_is_delivered_whatever_is_retried_or_dropped`, in `crates/client/tests/stories`.

**The rule alone was too slow.** To a client of topics every key is a possible retry of an earlier visit's. In virtual time it then delivered 20 keyed events a second, and 422 of a burst of 1,024 ended as unknown. So once calls queue it fetches a checkpoint, which lists the keys that the world remembers.

**The cost.** Keyed calls go two at a time for a client's first 64 rounds, in which an earlier run's copies may still count.

**A second tab** that used the same key at the same moment could still cut the chain. Ledger version 2 also remembers a keyed event under an *alias*, which is a hash of its key and its forerunner's name. The next event follows that, so another tab's copy does not let it in. The signed terms keep their form.
The first try forgot the aliases of the same round, and a burst then went at about two events a round. A client cannot see which copy was delivered, so a call behind another tab's copy may wait 3 s before it is signed anew. Each alias takes about 22 bytes of the ledger for 64 rounds.
The test is `no_call_overtakes_another_if_a_second_tab_uses_the_key_between_them_at_the_same_time`.

Ledger version 1 cannot change, and keeps the fault: `known_issue_in_ledger_version_1_a_second_tab_lets_a_call_overtake_another`.

[4001](4001-a-bans-last-round.md) takes up what this leaves open.
