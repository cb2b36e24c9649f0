# 1206. A few calls hang beside a choked downlink

`regressions/laggard-asks` has four peers in rounds of 20 ms, so a call must be answered in 800 ms. One peer's downlink is choked for 3 s.
In 1 or 2 simulated runs of 100, some calls at healthy peers took longer: 22 on seed 10 with `--lasting-contacts 3`. The rate was about the same at `591e8ab4`.

**A wrong guess.** We expected the catch-up after the choke. The calls hung during it.

**Cause.** The other three seats are exactly a quorum, so every lost vote holds up its round, and all rounds behind that. Two things put its repeat off.

- A seat's timeout is a new vote, and a new vote started the wait for a repeat again. So the first repeat left after twice the seat's patience, which was 150 ms here.
- A seat of a small council is its own collector, and a collector sent the same sum again only after 200 ms. That pause is meant for a hub that many seats ask at once.

On seed 10, one split round whose second attempt lost a vote kept the head still for 400 ms, just after two other contested rounds.

**Cure.** A vote is first repeated with its timeout at the latest. It is repeated after a third of the patience if it seems lost: in a small council when a later round has its proof, as in TCP's RACK, and in a large one when the seat's hub has missed a ping.
A small council's first repeat does not wait for the collector's pause. None of this applies to a peer with a backlog, a swamped downlink or a busy processor, where repeats would add to the cause. The third is a guess.

These are seeds 1 to 200 of the file, simulated with 5 s of load.

| | Runs with a hung call | The world's longest stop: mean | The four worst runs |
|---|---|---|---|
| Before | 1, with 74 calls | 227 ms | 466, 492, 535 and 558 ms |
| After | 0 | 212 ms | 327, 335, 351 and 393 ms |

The file's twelve seeds pass again, with lasting contacts and without. At `6dbdb85d`, which has [1400](1400-split-rounds-in-small-councils.md) too, no call hung on the fresh seeds 201 to 600 with lasting contacts and 5 s of load.

**What it broke.** The early repeat counted toward the doubling of later pauses, so a world whose hubs and standbys had all died was slower to vote at a new crew. That count now starts again when the hubs are given up.

**Not tried.** The choked peer's round trip doubles the others' stable age, and they wait for its suggestions although its heartbeats show that it is far behind.
