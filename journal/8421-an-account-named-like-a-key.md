# 8421. An account that was named like a key moved as that player

**Found by** an independent model that tested the guards.

**Cause.** The rules see a key with no account under its 64 hex digits, and any such name could be certified.

**Fix.** The tools refuse to certify that name for another key. Certificates that exist stay valid, since peers must judge stored ones as they did.

**Test.** The refused names in [`account.rs`](../crates/chain/src/types/account.rs).
