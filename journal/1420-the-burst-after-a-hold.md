# 1420. The burst after a hold

`heal-split` cuts 100 peers in half for 12 s, on lines that are nearly full. With `--lasting-contacts 3`, a peer still delivered late 7.7 s after the heal, where 3 are allowed, and calls were refused for 10.8 s. All runs here are simulated.

**A wrong guess.** We suspected slack or a stride that outlasted the stall. The peers that we traced had a few milliseconds of slack at most.

## Two causes

**A hub's rate was cut, and stayed low.** The votes on 32 rounds at once gave a few hubs a queue of 5 to 9 ms and a few lost heartbeats, which counts as an overflow. Their rates fell from about 870 kB/s to 265.
The next probe tried only a quarter more, found less than that in the jitter, and so confirmed the rate for 4 s. Each such hub's requests then waited 200 ms in its own pacer.

**The stream doubled.** About 2,400 held calls, the games' retries and the new calls all came within two seconds. Admission saw an empty world, since nothing had been published during the hold. The stream rose from its usual 140 kB/s to 315.
Up to 38 peers then had a proof without its set, although no uplink had a backlog. The rounds were contested, the backlog cut the rations to almost nothing, and those took 5 s to grow again.

## What was tried

The first table has cuts of 6 s, with lasting contacts. Each row adds to the one above it, unless it says otherwise.

| | Seeds with late deliveries | Until the last refusal |
|---|---|---|
| Before | 2 of 8 | 5.8 to 8.4 s |
| A second probe must confirm a rate that was cut. This run has the changes of [1206](1206-calls-after-a-choked-downlink.md) and [1421](1421-after-a-third-is-lost.md) too | 2 of 6 | 6.2 to 8.0 s |
| Rations start from an even share after a hold | 1 of 6 | 6.5 to 8.1 s |
| In place of those two: after a cut with a short queue, the next probe tries three times the rate | 0 of 6 | 5.7 to 7.7 s |

The file's own seed still failed with the last, by the second cause. So the second table counts the peers that were over 400 ms late with some event, more than 3 s after the heal. The test allows 1,000 ms. It has six seeds, with cuts of 8.5 s.

| | Peers over 400 ms late, by seed | Over 700 ms |
|---|---|---|
| For a window after a hold, a link may ask for half of an uplink, and not a fifth | 26, 1, 10, 27, 26, 10 | 5 in all |
| Also, new calls wait 15 rounds for the held ones, and rations then start from an even share | 0, 0, 2, 0, 1, 2 | None |

The pause applies only beyond a full mesh, and only if the world could not carry three times its stream. The file now has no late delivery on its own seed, and refuses its last call after 7.0 s, or 6.5 with lasting contacts.

## What is left

**Publishing cannot resume in 3 s at this load.** The open rounds take 2 s to seal. The held calls alone are then 2.4 s of the stream, and the lines have room for about two thirds of it again. To refuse them was [no better](87-after-a-cut.md).

**Peers were live only after 3.7 to 3.9 s on 2 of these 12 seeds,** as on 3 of 8 before. In the one that we traced, the halves' heads differed by a round. One half had parcels for a round that the other took for empty, and so let wait for company.

What is still open has an expected failure, "publishing is slow to resume after a split" in [the lab's list](../crates/lab/tests/known/mod.rs).
