# A retry made a second event once many keys had been used

**Found by** an independent model that tested clients, gateways and topics, for the same client. It was known for another visit, and an independent model that checked a recorded load against the promises showed that with three honest pages.

**How it showed.** The event was at positions 1 and 70,002.

**The cause.** The ledger voids a retry whose first round is behind its horizon. But a client forgot first rounds beyond 65,536 keys, and a new visit knew none.

**The fix.** A client keeps the hash of every key that it has used. A page stores each key's first round for ten minutes, and a Rust program can give it to `recall_key`. A retry that cannot be judged is unknown.

**The test** is `a_retry_makes_no_second_event_after_more_keys_than_the_world_remembers`, in `crates/client/tests/stories`.

**The cost** is memory that grows with the keys, by an estimated 16 bytes each. A Bloom filter would bound that, but a false match would make a new key unusable for good.

**A run that has stored nothing** could still double an event. Nothing tells its retry from a first call, so to call every doubtful one unknown would end all keyed calls in a busy world.
Instead, ledger version 2 keeps six bytes of each key whose receipt it drops, for the rest of the ten minutes. An event with such a key is void, and its call ends as unknown. If 2²¹ are kept, no keyed event counts until some expire.
That costs nothing below 109 keyed events a second, about 7 MB of each checkpoint at 2,000, and 12 MiB at most. These sizes are computed.
The test is `a_retry_from_another_visit_makes_no_second_event_once_strangers_have_used_many_keys`.

Ledger version 1 cannot change, and keeps the fault: `known_issue_in_ledger_version_1_a_retry_from_another_visit_makes_a_second_event`.

[4001](4001-a-bans-last-round.md) takes up what this leaves open.
