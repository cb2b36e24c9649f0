# 8100. The game layer's rules go by the module's ABI

**Found by** a model that read the changes since 82cbe12b for shared causes. A host activated rebuilt rules with two topics. After one move it showed 100 and a guest on 82cbe12b showed 1, both `ready`.

**Cause.** That release refuses a module of ABI 2 as faulty, and plays on. Nothing made it stop first.

**Fix.** Every new module names ABI 2. The record notes the running module's ABI, and all that differs goes by that entry, which ABI 1 never has. No activation may lower it. The owner's peer publishes ABI 2 only from ledger version 4, at which earlier peers stop. A game with no rules is exempt, since a stored native game holds the ledger at version 2.

| Where to keep the ABI | Verdict |
|---|---|
| Ask the module | A rescue may have lost it |
| A field of the head, or a code of its share | The first changes stored snapshots. With the second, an earlier peer calls the snapshot damaged |
| An entry of the record | Chosen. A peer reads the snapshot, and then says which ABI it lacks |

**Cost.** An owner cannot patch with new tools until the world's peers have updated. A later ABI that adds an import would look faulty to this release, so it needs a ledger version of its own too.

**Tests.** `abi_2_waits_for_ledger_4_and_no_activation_goes_back`, `a_worlds_first_rules_need_no_later_ledger` and `a_game_stops_at_an_abi_that_it_does_not_know`. The pinned record and the pinned hashes of ABI 1 are unchanged.
