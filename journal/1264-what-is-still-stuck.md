# 1264. What is still stuck until a person acts

**The aim** was to halve the 26 known issues of that kind by cures. **It was missed:** 22 are left. Two of the four cures are recorded here.

- Lasting contacts that a recovery left out get back in ([1263](1263-a-minute-for-lasting-contacts.md)).
- From ledger version 1, each ledger keeps the checksum of its last event, in five bytes, as [1025](1025-three-cures-that-were-not-built.md) proposed. A peer that has skipped to that position can thus compare a reader's place.
  The checksum made of a checkpoint's hash stays, for saved places and for events of version 0. The test is `a_true_checksum_just_before_a_trusted_log_is_served`.

The rest were judged by reading, and nothing was built for them.

| Rows | Why they stay |
|---|---|
| Rebooted voters, laptops that sleep in turn, a founder that dies early, a second large loss, skipped seats | To go on means a smaller quorum, or counting a seat that may have forgotten its votes. That risks two orders |
| No ticket, one or two peers that answer, lapsed trustees | Each cure believes a history that one or two keys, or none, could have made up. A long wait would only turn a timeout into belief ([622](622-a-timeout-that-turned-into-belief.md)) |
| Contacts with no relay, voters that have all moved, newcomers that name only each other | No datagram can reach the world. That takes a meeting point outside it |
| A bare position, a recovery that the owner regrets, no game at a voter, a resumed machine | Two cases look alike to the peer, and going on gives a wrong answer in one |
| A log with no snapshots, a snapshot older than any log | Only a game can make the state, and a full disk is better than losing it |
| A slow relay, a weak seat, a burst in a tiny retention, a certificate from the future | Curable, each with a change to what peers agree on. These are the ones to try next |

**A repair without a person was nearly built.** A daemon that has sealed only empty rounds past a recovery could cut its log and start again, as a session of the game layer does. But those rounds took world time.
A game that has acted on a wake-up in them, and connects just after the repair, would find its place standing and never be told. Today it meets `given_up` until a person acts.
