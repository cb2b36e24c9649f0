# 1080. A digest of every output, and pinned bytes

**The problem.** Thousands of lines were about to move, and the rule for a move was to compare two history files. A history has only what games saw. A vote that is sent a tick later, a note that is logged twice or a changed status can leave it the same. Nothing at all noticed a change to the ledger's serialisation, which forks every stored world.

**What was built.** Each simulated machine hashes every output with its time, and its peer's whole status once a second. `scripts/same-runs` compares two builds on 69 runs: hubs that lie or die, each way of cheating, power cuts, old disks, recoveries, skips and snapshots. It takes about 65 s a build on five cores.

| Option | Why not |
|---|---|
| Encode every record whole | Every peer would encode each block and each ledger, which simulated peers otherwise share. The chain hash stands for both |
| Behind a flag | The digest's own functions take 0.2% of a profile of 100 peers at 500 events a second. Always on, it also tightens the test that a seed gives one run on any number of threads |
| Commit the digests, and check them in the gate | Every change of behaviour would rewrite the file, so nobody would read its diff |
| The hub scenarios at their least size, 500 peers | One run of `hubs-lie` took 98 core-seconds at only 150 peers. 100 peers are enough to have hubs |

**Pins.** Two logs that the released code wrote are kept as files. Each record must encode to the same bytes, and a peer that starts from either must compute the stored chain, which covers the ledger's fingerprint. A hash of a ledger built in the test would have pinned only the founding's empty tables, and would have changed whenever the protocol's timing did. One example of each frame is listed in hexadecimal.

**What it does not cover.** The 69 runs seldom reach abdications, rival proofs or a lone seat's own proof. For the move in 1082, 312 stories of old copies, councils, recoveries and leaving were also hashed, through a temporary hook in their harness.
