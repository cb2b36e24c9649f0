"""Trials that strain a world and break no rule: too many calls, too little processor time, and a rush of newcomers."""

from asyncio import gather, sleep
from typing import Any

from seats import arrive
from trials import bulk, start_all, steady_world, trial, without
from world import World

LARGE = 16_384
CALM_S = 5
"""The documents give no time for refusals to end after an overload. This is the ordeal's."""


async def publish_lightly(w: World, peers: list[Any]) -> None:
    async def one(peer: Any) -> None:
        w.expect("P53", f"a light call at {peer.name}", await w.clients.post(peer, w.clients.message(peer, 100)), 200)

    while await sleep(0.5, True):
        for peer in peers:
            w.clients.launch(peer, one(peer))


async def nobody_is_shut_out(w: World, peers: list[Any], pause_s: float = 0) -> None:
    """One at a time, every peer has a largest event accepted at the first call. P16 times it."""
    await sleep(CALM_S)
    for peer in peers:
        status = await w.clients.post(peer, w.clients.message(peer, LARGE))
        w.expect("P53", f"a large call at {peer.name} afterwards", status, 200)
        await sleep(pause_s)


async def overload(w: World, count: int = 12, *flags: object, pause_s: float = 0) -> None:
    """Nine of twelve peers are offered four times the default capacity, and two newcomers join meanwhile."""
    clients = w.clients
    peers = await steady_world(w, count, *flags, rate=1, snapshot_every=None)
    clients.stop_load()
    heavy = w.dice.sample(peers, count - 3)
    light = w.spawn(publish_lightly(w, without(peers, *heavy)))
    # Bursts come first, since a world that was idle a moment ago admits the most.
    for _ in range(6):
        for peer in heavy:
            clients.launch(peer, clients.post_batch(peer, [clients.message(peer, LARGE, False) for _ in range(60)]))
        await sleep(3)
    floods = [w.spawn(bulk(w, peer, 16 * 270 // len(heavy))) for peer in heavy]
    await sleep(8)
    arriving = w.spawn(arrive(w, 2))
    await sleep(17)
    for task in (*floods, light):
        task.cancel()
    await arriving
    clients.stop_load()
    await nobody_is_shut_out(w, heavy + without(w.peers, *heavy), pause_s)


async def small_overload(w: World) -> None:
    """The same in a world with an eighth of the capacity, which one round's calls overfill."""
    await overload(w, 12, "--capacity-bytes-per-s", 131_072, pause_s=0.3)


async def wide_overload(w: World) -> None:
    """The same at 27 peers of 30, whose first bursts swamp the world however short their queues."""
    w.clients.poll_s = 1
    await overload(w, 30)


async def throttled(w: World) -> None:
    """Three of eleven, and then all, get a tenth of the time, in slices that are longer than a round."""
    peers = await steady_world(w, 11)

    async def throttle(peer: Any) -> None:
        end = w.now() + 25
        while w.now() < end:
            share = w.dice.uniform(0.01, 0.07)
            await w.pause([peer], 9 * share)
            await sleep(share)

    for some in (w.dice.sample(peers, 3), peers):
        w.strike("throttle", some)
        await gather(*map(throttle, some))
        w.mend("throttle", some)
        await w.settle("P30", "starving")
        await nobody_is_shut_out(w, some)


async def arrivals(w: World) -> None:
    """Twelve arrive at once with history to fetch, while packets are lost. Servers and newcomers die as they do."""
    guide, *servers = await steady_world(w, 7, snapshot_every=None)
    heavy = w.spawn(bulk(w, guide, 150))
    await sleep(20)
    heavy.cancel()
    await w.lose(2)
    new = [await w.add() for _ in range(12)]
    await gather(*(w.start(peer, join=[guide]) for peer in new))
    await w.until(lambda: any(it.status.get("position") for it in new), 30)
    dead, furthest = w.dice.sample(servers, 2), sorted(new, key=lambda it: it.status.get("position", 0))[-2:]
    await w.kill(*dead, *furthest)
    await gather(*(w.start(peer, join=[guide]) for peer in furthest))
    await w.owe("P30", "a rush", new)
    await start_all(w, dead)
    await w.settle("P30", "a rush")


trial(cores=3, seconds=100)(overload)
trial(cores=3, seconds=100)(small_overload)
trial(cores=6, seconds=110)(wide_overload)
trial(cores=2, seconds=120)(throttled)
trial(cores=3, seconds=90)(arrivals)
