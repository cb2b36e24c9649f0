# 840. Three checks of the lab had been eased

A review compared the lab with commit `d3b0cf73`. **Two are as strict again.** The third has another test in its place.

**A second calm.** A newcomer that was [left out](540-a-newcomer-with-stale-contacts.md) was restarted after the 60 s of calm, and the world got 60 s more. The first calm also passed over a newcomer whose contacts ran but had not joined,
and a stranded peer in the second was not reported.
Such a seed is now run twice. The first run only finds that the newcomer needs help. The second is judged as all runs once were: the newcomer is restarted as soon as its status says so, only stranded peers are passed over, and there is one calm.
`Outcome::LeftOut` says whether one was stranded.
That made seed 5000015 stuck: the newcomer's one restart gave it two contacts, of which one was still in the middle of its leave. The restart now waits until such a contact has gone, and the calm runs on meanwhile.

**Lasting contacts.** When the default went from three to none, the files lost their runs with three. Each row of `tests/known`, each file in `scenarios/regressions` and each shipped scenario at 30 peers now runs both ways, unless it lists some itself.
All pass both ways, except `bloat`, which fails the same listed condition in both.
Still run only with none: `hubs-lie` and `hubs-lost`, which need 500 peers, `skyreach` at 400, four rows at the full rate, which passed both ways when tried once, and the files of `deadline.rs`, `starvation.rs` and `tests/cases`.

**`crowded-server`** no longer fails without the fix that gives history an eighth of a full uplink, since peers now [refuse a load](542-more-load-than-the-uplinks-carry.md) that would fill it.
We tried 28 other worlds, on four seeds each: 2 to 8 peers, 0.2 to 1 Mbit/s, rounds of 20 to 100 ms, large events, floods, and lines that slow down. Without the fix a join took up to three times as long on some seeds.
But in every world the times with and without it overlapped, so no limit tells them apart. `scripts/plant-bugs crowded-server` now requires that the core's test of that fix fails.

Every pattern of `scripts/plant-bugs` was found in the code, and each planted bug compiles. The searches for them were not run again.

**Cost.** The second runs of the scenarios take about 6 minutes of processor time, on threads that otherwise wait for `hubs-lie`. The rows of `tests/known` now each have a thread, since one that waited for a large simulation used to start another on top of it.
