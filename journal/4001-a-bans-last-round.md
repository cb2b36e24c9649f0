# 4001. The round that seals a ban is its last

**The problem.** A ban that was refused after it had been published kept the owner's signature, so a modified peer could publish it again once it would hold ([2523](2523-two-bans-of-the-last-two-voters.md)). In ledger version 1 it took effect by itself.

| Option | Verdict |
|---|---|
| The owner signs a last round | `world ban --print` signs offline and knows no round. A refusal would have to wait until that round. Games have stored the old form |
| A table of void bans in the ledger | It needs a new field with no bound |
| A void ban counts as a certificate of its player, dated a millisecond later | Chosen. That table exists, is bounded, and never lowers a date. Every way of banning already signs past it |

**Fix.** In ledger version 3, a sealed ban that would leave its player in is void for good. A peer that has let a ban out goes on publishing it until then, and only then refuses it. In earlier versions such a ban ends as unknown, which is true, where refusing all bans would have kept an owner from removing the member that holds the world back.
Sessions are no longer handed void bans.

**Clients' keys in version 1** could make two events or overtake a call ([2209](2209-a-retry-that-cut-the-chain.md), [2210](2210-keys-that-everyone-forgot.md)). A client now signs no keyed call until the world has moved on, which takes seconds once its members are updated. After 30 s the call ends as unknown. It is not refused, since it may be a retry.

**Tests.** `of_two_bans_of_the_last_two_voters…` publishes the refused ban again. `in_version_1_that_ban…` and `in_ledger_version_1_a_call_with_a_key…` cover the old rules.
