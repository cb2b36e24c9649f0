# 1081. The chain's crate, and one definition of sealed

**The problem.** A reader that is no member needs the ledger and the check of a proof, and none of the protocol. Both were private to the core. Six places in three files also tested for precommits themselves, so a second way to seal a round would have had to find them all.

**Decision.** `crates/chain` has the types, the vote's rules, the roster, councils, proofs and blocks. The core's root takes it in under the old module names, so no import in the core changed. `Statement::seals` alone says which votes seal. A block, an open round and a replay hold a `Proof`, and replay checks rounds through `Verifier`. All 69 compared runs stayed the same, and the crate builds for `wasm32-unknown-unknown`. It has not been run there.

| Choice | Other design | Why not |
|---|---|---|
| Widen only what the core names, and hide the widened members of types that games see | Make everything public | Fields such as a recovery's terms would have appeared in the library's documentation |
| `Proof::of` takes a certificate that the caller has checked | Only `Notary` can make one | A collector checks its sum while it adds it up. Checking it again would cost each hub a pairing a round, and change every run |
| `Verifier` borrows the ledger | It owns one, and applies rounds itself | Replay checks against a ledger of held rounds that is ahead of the peer's, and may refuse a round after it is checked |

**Costs.** The crate does not require a comment on each public item, since most were private before. `abridge` and `restore` became methods of the note, because a block no longer knows of logs. The forecast, which no peer runs, became a crate that needs only this one.
