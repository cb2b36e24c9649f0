# A client's restart kept the receipt of a lost event

**Found by** an independent model that tested clients, by reading.

**How it showed.** In a simulated world, a Rust client was told to `restart` while its host was being restored from a backup. A retry then got the lost event's receipt, whose position had another event.

**The cause.** A client drops its receipts when it finds that its place was given up. A restart forgets that place, so nothing was compared.

**The fix.** A restart drops the receipts too. The ledger or the stream gives back those that stand.

**The cost.** At a client of topics, a retry after a restart may end as unknown.

**The test** is `a_restart_during_a_restore_keeps_no_receipt_of_a_lost_event`, in `crates/client/tests/stories`.
