# 1025. Three cures that were not built

[1024](1024-one-opaque-place.md) left one case of [981](981-a-snapshots-checksum-that-outlasts-it.md), and cures had been proposed for [800](800-a-resumed-follower-denied-its-calls.md) and [903](903-segments-with-no-link.md).
All three were worked out against the code and its tests. None was built or run, and their tests are still expected to fail.

## A true place at a peer that skipped to that very position

Such a peer has the checkpoint, and never had the block whose chain is the place's checksum. After a trusted start it answers `checksum_needed`. That is true, but the reader has missed nothing.

| Cure | Why not yet |
|---|---|
| Work the checksum out from the checkpoint | The chain runs forward only, through rounds and ledgers that the peer lacks. It is the checkpoint's own only if that very round had the event |
| Have the server send it beside the checkpoint | No hash covers it, so one liar could have true readers told `given_up` |
| Keep it in the ledger, from a trusted start on | It takes a new kind of change and a new rule for good, and still lacks the checksum for a checkpoint from before that start, or with no event since |
| **Keep it in every ledger** | This is the whole cure, in four bytes. But the ledger's bytes are hashed into the chain, so a stored world needs a sealed switch from one version of the rules to the next. It should come with that switch, and not with one of its own |

With that field, a log that begins at a checkpoint needs neither the checkpoint's checksum nor `log-edge`.

## 800: seal `never` as a tombstone

A copy of a machine's memory would then learn of its other run before it denied a key. But any sealed round that follows the question shows as much, so the tombstone adds nothing to a fresh hello.
Either way a peer that is cut off, or whose world holds, could no longer say `never` or refuse a call. The API promises both, and `a_key_is_pending_while_the_world_cannot_agree_and_after_a_restart` demands the first.
Every look-up of an unused key would also take a round's vote. That is a cost in each outage, against a wrong answer that takes a resumed copy of a running machine. [640](640-a-resumed-machine-refused-an-accepted-call.md) met the same trade.

## 903: migrate format 7 once, and stop reading it

A migration would write into each segment the link that its neighbour shows *then*. The folder in the failing test is mixed before it is first opened, so the migration would seal the mixture, and the reader would get the same event.
It would help only a folder that is mixed after its upgrade, while retention has yet to drop the old segments. For that it would rewrite up to 1 GiB of confirmed data, on a disk that may have no room.
Nor could the reader of format 7 go, since every later release must open such a folder.

[1264](1264-what-is-still-stuck.md) has since built the first.
