# 601. Witnesses that had forgotten old checkpoints stopped a newcomer, or made it skip

A bug of the fix of [550](550-a-founder-that-turns-liar.md). **Fixed.** [623](623-witnesses-that-read-their-logs.md) has replaced this fix, and ended its cost.

**How it showed.** In simulation, with no liar, in a build whose ledger names 8 checkpoints in place of 1,024. A real ledger is full after five days at most.

- A newcomer replayed from the founding and met a hole. It reported all 11 events as `lost`, although they were retained.
- A newcomer was stopped just after it had got its checkpoint, and started again 90 checkpoints later. It fetched as much as it can hold, dropped that and began again, for good, and said `lasting_contacts_disagree`.

**Cause.** Only after 32,768 rounds did it conclude that its witnesses had forgotten their marks. A hole, or its bound on memory, came sooner.

**Fix.** Checkpoints are at most 4,096 rounds apart. So a witness that names no mark after the peer's head, and none within 4,096 rounds of the one that it was asked about, has forgotten some.
If a majority has, and the peer can hold or fetch no more, it goes on with proofs alone for those rounds. The same goes for a step over a quiet stretch.

**Tests.** The two `…its_witness_has_forgotten` in [`held_rounds.rs`](../crates/core/tests/stories/held_rounds.rs). They rewrite the witness's answers, since a full ledger takes too long to make.

**Cost.** A past council that lies can mislead a peer in any stretch of which most witnesses have forgotten a checkpoint, where 550 left it only those of 32,768 rounds.
Within the first 4,096 rounds after a checkpoint that is remembered, nothing shows that one is forgotten. On paper, both faults can still happen there: with a hole that begins at a forgotten checkpoint, or with more than the peer can hold.
