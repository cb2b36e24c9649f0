# An open client mixed two runs of events

**Found by** an independent model that tested clients, gateways and topics.

**How it showed.** A lone host was restored from a backup. A client of a topic read on into the new run and skipped its first events. A client of the whole stream did the same, or called the honest gateway a liar for good.

**The cause.** A place was compared only when the game had supplied it. A vote names the chain of an earlier term, so up to 64 rounds of the new run passed as the old one's.

**The fix.** The cursor has one anchor, a position with its checksum. After a recovery, or at a gateway that was not yet connected while the client's rounds came, the client reads from the last checkpoint before its place until it meets the anchor. It also compares where its run stood at each checkpoint, so a world that is far behind is noticed by the next of those.

**The test** is `open_and_returning_clients_match_a_new_one_or_are_told_after_any_restored_backup`, in `crates/client/tests/stories`.

| Option | Verdict |
|---|---|
| Start again only after a mismatch | The first rounds of the new run show none |
| The gateway names its checksum | The last release's clients take a new message for a lie |
| Keep an older ledger, and replay 64 rounds | Cheaper, but a second mechanism, since a mismatch needs the checkpoint anyway. Not built |

**The cost.** Each reconnection after the loss of all connections costs what a start after a place does. A client whose connections never last that long makes no headway.

At first a client of topics went back to the last event of any topic, which in a mixed world may be a day ago. It now starts from the last checkpoint before its last head, unless that has another tip.
