"""Trials that strain a world and break no rule: too many calls, newcomers, too little processor."""

import signal
import time
from asyncio import gather, sleep

import client

LARGE = 16_384
CALM_S = 5
"""The documents give no time for refusals to end after an overload. This is the audit's."""


async def overload(world):
    """Nine of twelve honest peers are offered four times the default capacity."""
    await overrun(world)


async def narrow(world):
    """The same in a world with an eighth of the capacity, which one round's calls overfill."""
    world.settings = ["--capacity-bytes-per-s", "131072"]
    await overrun(world, pause_s=0.3)  # without it, the last probes would overfill the world again


async def stampede(world):
    """The same at 27 peers of 30, whose first bursts swamp the world however short their queues."""
    world.poll_s = 1
    await overrun(world, count=30)


async def overrun(world, count=12, pause_s=0):
    world.large, world.rate = 0, 1  # from the start, so that the light publishers have always been
    await world.form(count)
    heavy = world.some(count - 3)
    watching = world.spawn(publish_lightly(world, world.others(heavy)))
    # Bursts come first, since a world that was idle a moment ago admits the most.
    for _ in range(6):
        for peer in heavy:
            payloads = [client.fresh_payload(world, world.dice, LARGE) for _ in range(60)]
            client.launch(world, client.post_batch(peer, payloads))
        await sleep(3)
    pressing = gather(*(press(world, peer, 25, 270 // len(heavy)) for peer in heavy))
    await sleep(8)
    await world.arrive(2)
    await pressing
    watching.cancel()
    await nobody_is_shut_out(world, heavy + world.others(heavy), pause_s)


async def press(world, peer, seconds, per_second):
    """Offers large events, within one publisher's limit, and ignores Retry-After."""
    for _ in range(seconds * per_second):
        client.launch(world, client.post(peer, client.fresh_payload(world, world.dice, LARGE)))
        await sleep(1 / per_second)


async def publish_lightly(world, peers):
    async def one(peer):
        answer = await client.post(peer, client.fresh_payload(world, world.dice, 100))
        world.expect("admits", f"a light call at peer {peer.index}", answer.status, 200)

    while await sleep(0.5, True):
        for peer in peers:
            client.launch(world, one(peer))


async def nobody_is_shut_out(world, peers, pause_s=0):
    """One at a time, every peer has a largest event accepted, at the first call and in 40 rounds."""
    await sleep(CALM_S)
    for peer in peers:
        began = time.monotonic()
        answer = await client.post(peer, client.fresh_payload(world, world.dice, LARGE))
        outcome = answer.status if time.monotonic() - began < 4 else "slow"
        world.expect("admits", f"a large call at peer {peer.index} afterwards", outcome, 200)
        await sleep(pause_s)


async def starved(world):
    """A few peers, and then all, get a tenth of the time, in slices longer than a round."""
    world.rate = 6
    await world.form(11)
    for peers in (world.some(3), list(world.peers)):
        world.strike(peers, "starved")
        await gather(*(throttle(world, peer, 25) for peer in peers))
        await world.recover(peers, "starving")
        await nobody_is_shut_out(world, peers)


async def throttle(world, peer, seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        share = world.dice.uniform(0.01, 0.07)
        peer.signal(signal.SIGSTOP)
        await sleep(9 * share)
        peer.signal(signal.SIGCONT)
        await sleep(share)


async def rush(world):
    """Twelve arrive at once with history to fetch. Servers and newcomers die while they do."""
    world.large, world.rate = 0.2, 8
    guide, *servers = await world.form(7)
    await sleep(20)
    world.rate = 3
    world.cut(loss_percent=2)
    newcomers = [world.newcomer() for _ in range(12)]
    for peer in newcomers:
        await peer.start("--join", guide.status["contact"])
    await world.until(lambda: any(peer.position for peer in newcomers), 30)
    dead = world.dice.sample(servers, 2)
    furthest = sorted(newcomers, key=lambda peer: peer.position)[-2:]
    await world.kill(dead + furthest, "kill in a rush")
    for peer in furthest:
        await peer.start("--join", guide.status["contact"])
    await world.recover(newcomers, "a rush")
    await world.restart(dead, "a rush")
    world.cut()
