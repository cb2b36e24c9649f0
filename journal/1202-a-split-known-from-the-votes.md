# 1202. A split that is known from the votes

**The problem.** A contested round was delivered about 1,350 ms after its end, where another takes 500, and every later round waited for it. Most of that was the seats' timeout.

All figures are simulated, at 500 peers with one hub that lies, unless they say otherwise.

| Option | Result |
|---|---|
| A hub that has heard a quorum's prevotes for several sets, from three quarters of the hubs, tells its seats (`Split`). So does one whose draft names a parcel of which gossip has brought no word | p50/p99 fell from 1,300/1,518 to 1,015/1,213 ms. Kept |
| And hubs at once doubt whoever reported that parcel, by its name and its hash | The p99 fell from 1,489 to 1,080 ms, with both. A contested round is delivered after 870 to 930 ms. Kept |
| Hubs pass a parcel that few of them got to all feeders | At 400 calm peers, a seat has the set after 376 ms at the p99, where it was 431. Kept |
| A shorter wait for a suggestion if no suggester has been heard | Kept |
| Prove a split by counting: so many have voted otherwise that no set can win | It never fired. The last seats' votes come too late |
| Send suggestions through the hubs (`b72504cf`) | 10 to 20 ms sooner at 500 peers, and nothing at 3,000. Removed |
| Drop the patience that later rounds inherit; or stop voting at two hubs after a contest | No gain |

`Split` is not proved, and need not be. It only makes a seat sign a timeout, which binds it to nothing, so `vote.rs` is unchanged.

**Not built: voting on each hub's progress,** as Autobahn and Multimmit do. Each seat would sign its own vector of about 90 positions. Such votes do not add up to one BLS signature, and each distinct vector costs every member a pairing.
Tardy reports and echoes already give the common case the same effect: a late hub delays only the events that no other hub has.

**What is left.** A contested round still stops the world for about 400 ms.
